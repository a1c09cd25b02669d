-- The databases whose changes reach each table. A relay of this database passes them on, so that an
-- applier can detect a cycle. ancestor_oids holds the table and the partitioned tables above it.
CREATE TABLE pgfanout.table_origins (
    subscription_id bigint NOT NULL,
    table_oid       regclass NOT NULL,
    ancestor_oids   regclass[] NOT NULL,
    origins         text[] NOT NULL,
    PRIMARY KEY (table_oid, subscription_id)
);
CREATE INDEX ON pgfanout.table_origins USING gin (ancestor_oids) WITH (fastupdate = off);
GRANT SELECT ON pgfanout.table_origins TO PUBLIC;

-- The transactions that were already prepared when the subscriber was adopted. They have no marker and
-- no advisory lock, and their GIDs may differ from the publisher's.
CREATE TABLE pgfanout.adopted_transactions (
    subscription_id bigint NOT NULL,
    prepare_lsn     bigint NOT NULL,
    prepare_time    bigint NOT NULL,
    publisher_xid   bigint NOT NULL,
    local_xid       bigint NOT NULL,
    PRIMARY KEY (subscription_id, prepare_lsn)
);

-- What `pgfanout adopt` took the position from, so that a second run can tell its own work.
ALTER TABLE pgfanout.subscriptions ADD COLUMN adopted_from text;
