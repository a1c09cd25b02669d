-- The rows of removed partitions that a table keeps.
CREATE TABLE pgfanout.retained_rows (
    subscription_id bigint NOT NULL,
    table_oid       regclass NOT NULL,
    condition       text NOT NULL
);

-- The table changes that a prepared transaction contains on the subscriber.
CREATE TABLE pgfanout.prepared_changes (
    subscription_id bigint NOT NULL,
    prepare_lsn     bigint NOT NULL,
    gid             text NOT NULL,
    publisher_oid   oid NOT NULL,
    row_source      smallint NOT NULL
);

-- The columns that an applier has created, which take the publisher's type whenever they enter a slice.
CREATE TABLE pgfanout.created_columns (
    table_oid oid NOT NULL,
    attnum    smallint NOT NULL,
    PRIMARY KEY (table_oid, attnum)
);

-- The CREATE INDEX CONCURRENTLY and DROP INDEX CONCURRENTLY statements that have yet to run.
CREATE TABLE pgfanout.pending_statements (
    id              bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    subscription_id bigint NOT NULL,
    index_name      text NOT NULL,
    statement       text NOT NULL
);

ALTER TABLE pgfanout.retained_rows REPLICA IDENTITY FULL;
ALTER TABLE pgfanout.prepared_changes REPLICA IDENTITY FULL;
