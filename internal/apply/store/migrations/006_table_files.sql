-- maintenance_count is the last result of count_maintenance.
ALTER TABLE pgfanout.table_files ADD COLUMN maintenance_count bigint, ADD COLUMN is_unlogged boolean NOT NULL DEFAULT false;

-- The subscriptions that have seen an UNLOGGED table since the last crash or failover, which empties both.
CREATE UNLOGGED TABLE pgfanout.unlogged_markers (subscription_id bigint PRIMARY KEY);
