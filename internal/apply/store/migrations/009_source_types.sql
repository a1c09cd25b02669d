-- The publisher's last known definition of an enum or composite type. As in owned_objects, rows are only inserted, and the highest id counts.
CREATE TABLE pgfanout.source_types (
    id              bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    subscription_id bigint NOT NULL,
    type_oid        regtype NOT NULL,
    publisher_oid   oid NOT NULL,
    member_names    text[] NOT NULL -- see store.SourceType
);
CREATE INDEX ON pgfanout.source_types (type_oid);
