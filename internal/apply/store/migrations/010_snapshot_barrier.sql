-- Has the row of the latest barrier; see functions/snapshot_barrier.sql.
CREATE TABLE pgfanout.snapshot_barrier (created_at timestamptz NOT NULL DEFAULT now()) WITH (autovacuum_enabled = false);
ALTER TABLE pgfanout.snapshot_barrier REPLICA IDENTITY FULL;
