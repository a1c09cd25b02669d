-- The publisher's time of the entry at subscriptions.stop_lsn. After a failover, another entry can have that LSN.
-- It is no column of pgfanout.subscriptions, which a prepared transaction can lock.
CREATE TABLE pgfanout.stop_times (
    subscription_id bigint PRIMARY KEY,
    entry_time      bigint NOT NULL
);

ALTER TABLE pgfanout.skips ADD COLUMN entry_time bigint NOT NULL DEFAULT 0,
    DROP CONSTRAINT skips_pkey, ADD PRIMARY KEY (subscription_id, lsn, entry_time);
