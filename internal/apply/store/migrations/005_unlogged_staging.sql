-- The staging tables that are unlogged. A crash or a failover empties this table together with them.
CREATE UNLOGGED TABLE pgfanout.unlogged_copy_tables (name text PRIMARY KEY);
