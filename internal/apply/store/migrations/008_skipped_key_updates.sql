-- The publisher's tables in which an UPDATE that a pending resync skips has changed a key, as far as scanned_lsn.
CREATE TABLE pgfanout.skipped_key_updates (
    subscription_id bigint PRIMARY KEY,
    scanned_lsn     pg_lsn NOT NULL,
    publisher_oids  oid[] NOT NULL
);
