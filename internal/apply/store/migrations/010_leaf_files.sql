-- The file of each replicated table and of each of its leaf partitions, as of the last check. It replaces pgfanout.table_files,
-- which a prepared transaction of an earlier release can lock. A dump and restore changes table_oid, but not recorded_oid.
CREATE TABLE pgfanout.leaf_files (
    subscription_id bigint NOT NULL,
    table_oid       regclass NOT NULL,
    recorded_oid    oid NOT NULL,
    namespace_name  name NOT NULL,
    table_name      name NOT NULL,
    leaf_oid        oid NOT NULL,
    leaf_name       text, -- qualified and quoted
    file_node       oid NOT NULL,
    is_unlogged     boolean NOT NULL DEFAULT false,
    is_written      boolean NOT NULL DEFAULT false, -- false proves that the leaf has no replicated row
    state           text NOT NULL DEFAULT 'intact' CHECK (state IN ('intact', 'unproven', 'truncated')),
    horizon         bigint, -- replaces that of file_checks while the leaf's file is not verified
    has_rows        boolean, -- the last result of probe_rows, which can be outdated
    layout          text, -- the last result of describe_layout
    PRIMARY KEY (subscription_id, recorded_oid, leaf_oid)
);

-- What transactions have done to files since the last check. They only insert here, so a prepared one locks no row that the check writes.
--
--   'written'   the transaction has kept the leaf's rows, or added some, and has replaced former_file_node by file_node; 0 means no file
--   'accepted'  the leaf is complete with file_node; the row of the table itself precedes those of all its partitions
--   'removed'   the publisher has removed the rows of its partition leaf_name
--   'released'  the publisher has dropped or renamed the table
CREATE TABLE pgfanout.file_changes (
    id               bigint GENERATED ALWAYS AS IDENTITY,
    kind             text NOT NULL CHECK (kind IN ('written', 'accepted', 'removed', 'released')),
    table_oid        regclass NOT NULL,
    recorded_oid     oid NOT NULL,
    namespace_name   name,
    table_name       name,
    leaf_oid         oid,
    leaf_name        text,
    former_file_node oid,
    file_node        oid,
    has_rows         boolean,
    layout           text
);
CREATE INDEX ON pgfanout.file_changes (table_oid, leaf_oid);
ALTER TABLE pgfanout.file_changes REPLICA IDENTITY FULL;

-- horizon is the xmin of a snapshot in which all files were verified. A restore gives the row another xmin than writer_xid.
-- The table has no key, because pg_repack would have the same effect.
CREATE TABLE pgfanout.file_checks (subscription_id bigint NOT NULL, horizon bigint, writer_xid xid);
ALTER TABLE pgfanout.file_checks REPLICA IDENTITY FULL;
INSERT INTO pgfanout.file_checks SELECT id FROM pgfanout.subscriptions;

-- A prepared transaction of an earlier release does not record its rewrite, so its leaf gets a new record after the verdict.
WITH moved AS (DELETE FROM pgfanout.table_files WHERE true RETURNING xmin AS record_xid, *)
INSERT INTO pgfanout.leaf_files SELECT subscription_id, table_oid, recorded_oid, namespace_name, table_name, leaf_oid, NULL, file_node, is_unlogged,
    has_rows IS NOT FALSE AND file_node <> 0, CASE WHEN is_truncated THEN 'truncated' ELSE 'intact' END,
    pg_catalog.pg_current_xact_id()::text::bigint - (pg_catalog.age(record_xid)::bigint & 4294967295), has_rows, layout
FROM moved WHERE is_truncated OR leaf_oid NOT IN (SELECT relation FROM pg_catalog.pg_locks WHERE pid IS NULL AND locktype = 'relation' AND mode = 'AccessExclusiveLock'
    AND database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()));
DELETE FROM pgfanout.unlogged_markers WHERE event LIKE 'filled %';
