-- The leaf partitions that had other rows when a subscription first inserted into them.
CREATE TABLE pgfanout.shared_partitions (table_oid regclass NOT NULL);
CREATE INDEX ON pgfanout.shared_partitions (table_oid);
ALTER TABLE pgfanout.shared_partitions REPLICA IDENTITY FULL;

-- The leaf partitions that an earlier release or a built-in subscription may have written, until their rows have been examined.
CREATE TABLE pgfanout.unrecorded_partitions (table_oid regclass NOT NULL);
CREATE INDEX ON pgfanout.unrecorded_partitions (table_oid);
ALTER TABLE pgfanout.unrecorded_partitions REPLICA IDENTITY FULL;

-- 006_local_rows.sql has accepted partitions without regard to their rows.
DELETE FROM pgfanout.accepted_partitions WHERE xmin = (SELECT xmin FROM pgfanout.subscriber_migrations WHERE name = '006_local_rows.sql');
INSERT INTO pgfanout.unrecorded_partitions SELECT oid FROM pg_catalog.pg_class c WHERE relispartition AND relkind = 'r'
    AND EXISTS (SELECT FROM pgfanout.replicated_tables WHERE table_oid = ANY (ARRAY(SELECT pg_catalog.pg_partition_ancestors(c.oid))) AND table_oid <> c.oid OFFSET 0)
    AND oid NOT IN (SELECT table_oid FROM pgfanout.accepted_partitions);
-- Only the locks show the tables that a prepared transaction has created and written.
INSERT INTO pgfanout.unrecorded_partitions SELECT relation FROM pg_catalog.pg_locks WHERE pid IS NULL AND locktype = 'relation' AND mode = 'RowExclusiveLock'
    AND database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database())
    AND (SELECT true FROM pg_catalog.pg_class WHERE oid = relation) IS NULL;
