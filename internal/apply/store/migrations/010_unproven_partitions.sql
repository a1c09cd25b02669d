-- The leaf partitions that count as accepted, although they may have rows that the subscriber has loaded.
CREATE TABLE pgfanout.unproven_partitions (
    table_oid        regclass NOT NULL,
    needs_comparison boolean NOT NULL -- the row is void if the publisher has a partition of that name
);
CREATE INDEX ON pgfanout.unproven_partitions (table_oid);
ALTER TABLE pgfanout.unproven_partitions REPLICA IDENTITY FULL;

-- Release 0.4.0 has accepted the leaves of an earlier release by the XIDs of their rows. The migrations of one release have one xmin.
INSERT INTO pgfanout.unproven_partitions SELECT table_oid, true FROM (TABLE pgfanout.unrecorded_partitions UNION SELECT table_oid FROM pgfanout.accepted_partitions
    WHERE (SELECT xmin FROM pgfanout.subscriber_migrations WHERE name = '007_local_partitions.sql')
        <> (SELECT xmin FROM pg_catalog.pg_attribute WHERE attrelid = 'pgfanout.positions'::regclass AND attname = 'ctid')) leaves;

-- The one row has the xmin of itself and of this table's attribute ctid. A restore changes the former, and pg_upgrade the latter.
CREATE TABLE pgfanout.attachment_markers (row_xid xid NOT NULL, catalog_xid xid NOT NULL);
ALTER TABLE pgfanout.attachment_markers REPLICA IDENTITY FULL;
INSERT INTO pgfanout.attachment_markers SELECT xmin, xmin FROM pg_catalog.pg_attribute WHERE attrelid = 'pgfanout.attachment_markers'::regclass AND attname = 'ctid';
