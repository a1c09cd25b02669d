-- The cluster to which the publisher_oid columns of a subscription's records refer.
CREATE TABLE pgfanout.publishers (
    subscription_id bigint PRIMARY KEY,
    system_id       text NOT NULL
);
