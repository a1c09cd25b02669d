-- The file of each replicated table, or of each of its leaf partitions, as of the last check. A dump and
-- restore changes table_oid, which then differs from recorded_oid. has_rows and layout are the last
-- results of probe_rows and describe_layout, or NULL.
CREATE TABLE pgfanout.table_files (
    subscription_id bigint NOT NULL,
    table_oid       regclass NOT NULL,
    recorded_oid    oid NOT NULL,
    namespace_name  name NOT NULL,
    table_name      name NOT NULL,
    leaf_oid        oid NOT NULL,
    file_node       oid NOT NULL,
    has_rows        boolean,
    layout          text,
    is_truncated    boolean NOT NULL DEFAULT false,
    PRIMARY KEY (subscription_id, recorded_oid, leaf_oid)
);

-- The tables whose files an applier may have replaced since the last check. An applier only inserts here,
-- so its prepared transactions lock no row that the check writes.
CREATE TABLE pgfanout.accepted_tables (table_oid regclass NOT NULL);
ALTER TABLE pgfanout.accepted_tables REPLICA IDENTITY FULL;
