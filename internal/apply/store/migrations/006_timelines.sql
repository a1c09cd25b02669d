-- Two standbys that are promoted independently can choose the same timeline, but then store different IDs for it.
CREATE TABLE pgfanout.timelines (
    timeline bigint PRIMARY KEY,
    id       uuid NOT NULL DEFAULT gen_random_uuid()
);
