-- The replicated tables whose rewrite on the subscriber may have hidden a TRUNCATE, until they are compared with the publisher.
CREATE TABLE pgfanout.unverified_tables (
    subscription_id  bigint NOT NULL,
    table_oid        regclass NOT NULL,
    has_missing_rows boolean NOT NULL DEFAULT false,
    PRIMARY KEY (subscription_id, table_oid)
);
