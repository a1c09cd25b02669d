-- maintenance_count is the last result of count_maintenance.
ALTER TABLE pgfanout.table_files ADD COLUMN maintenance_count bigint, ADD COLUMN is_unlogged boolean NOT NULL DEFAULT false;

-- What each subscription has done since the last crash or failover, which empties this table: a 'recovery' of its
-- prepared transactions, or a check that has found an 'unlogged table'.
CREATE UNLOGGED TABLE pgfanout.unlogged_markers (
    subscription_id bigint NOT NULL,
    event           text NOT NULL,
    PRIMARY KEY (subscription_id, event)
);
INSERT INTO pgfanout.unlogged_markers SELECT id, 'recovery' FROM pgfanout.subscriptions;
