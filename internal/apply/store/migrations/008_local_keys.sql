-- The tables whose primary key the publisher's table lacked at the last resync.
CREATE TABLE pgfanout.local_keys (
    subscription_id bigint NOT NULL,
    table_oid       regclass NOT NULL,
    PRIMARY KEY (subscription_id, table_oid)
);
