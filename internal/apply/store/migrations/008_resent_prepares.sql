-- The subscriber's timeline at wal_lsn, or 0 if that is unknown. No prepared transaction locks the table.
ALTER TABLE pgfanout.checkpoints ADD COLUMN timeline bigint NOT NULL DEFAULT 0;

-- The positions at which a table was copied, and at which it then left the slice, while a PREPARE was unresolved. 0 means none.
CREATE TABLE pgfanout.table_positions (
    subscription_id bigint NOT NULL,
    publisher_oid   oid NOT NULL,
    copy_lsn        bigint NOT NULL,
    departure_lsn   bigint NOT NULL,
    PRIMARY KEY (subscription_id, publisher_oid)
);

-- The transactions that an applier has prepared again after a table had left the slice. Their rows are the publisher's.
CREATE TABLE pgfanout.resent_transactions (
    subscription_id bigint NOT NULL,
    prepare_lsn     bigint NOT NULL,
    xid             xid8 NOT NULL DEFAULT pg_current_xact_id(),
    PRIMARY KEY (subscription_id, prepare_lsn, xid)
);
