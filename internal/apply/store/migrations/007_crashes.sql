-- The last checkpoint and the end of the WAL that an applier saw. No crash loses a transaction below next_xid.
CREATE TABLE pgfanout.checkpoints (
    subscription_id bigint PRIMARY KEY,
    next_xid        bigint NOT NULL,
    wal_lsn         pg_lsn NOT NULL
);

-- Each crash adds the 64-bit XIDs that it may have lost, from first_xid up to but excluding end_xid.
-- intact_xids has the 32-bit XIDs of the transactions that have certainly survived it.
CREATE TABLE pgfanout.unproven_xids (
    subscription_id bigint NOT NULL,
    first_xid       bigint NOT NULL,
    end_xid         bigint NOT NULL,
    intact_xids     bigint[] NOT NULL,
    PRIMARY KEY (subscription_id, first_xid, end_xid)
);

-- The adopted transactions that were found aborted, and that a restart may therefore restore.
CREATE TABLE pgfanout.lost_adopted_transactions (
    subscription_id bigint NOT NULL,
    local_xid       bigint NOT NULL,
    publisher_xid   bigint NOT NULL,
    PRIMARY KEY (subscription_id, local_xid, publisher_xid)
);

-- Earlier releases left no evidence that the database is not restored from a dump, which has no prepared transactions.
INSERT INTO pgfanout.unlogged_markers SELECT id, 'xid 0' FROM pgfanout.subscriptions;
