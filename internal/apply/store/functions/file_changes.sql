-- These functions write pgfanout.file_changes, from which check_leaf_files learns what the subscription itself has done to a file.

-- The leaves of tables. A partitioned table is among its own leaves, with file_node 0, so that one without partitions has a row.
CREATE OR REPLACE FUNCTION pgfanout.list_leaf_files(roots oid[])
RETURNS TABLE (recorded_oid oid, namespace_name name, table_name name, leaf_oid oid, leaf_name text, file_node oid, is_unlogged boolean) LANGUAGE sql STABLE AS $$
    WITH RECURSIVE members (root, member) AS (
        SELECT listed, listed FROM pg_catalog.unnest(roots) listed
        UNION ALL
        SELECT root, inhrelid FROM members JOIN pg_catalog.pg_partitioned_table ON partrelid = member JOIN pg_catalog.pg_inherits ON inhparent = member)
    SELECT root, nspname, t.relname, member, pg_catalog.format('%s.%I', m.relnamespace::regnamespace, m.relname), m.relfilenode, m.relpersistence = 'u' AND m.relkind = 'r'
    FROM members JOIN pg_catalog.pg_class t ON t.oid = root JOIN pg_catalog.pg_namespace n ON n.oid = t.relnamespace JOIN pg_catalog.pg_class m ON m.oid = member
    WHERE m.relkind = 'r' OR member = root
$$;

-- Records the present files of leaves of a table, or of all if leaves is NULL. former_file_nodes has an element for each of leaves.
CREATE OR REPLACE FUNCTION pgfanout.add_file_changes(change_kind text, root oid, leaves oid[], former_file_nodes oid[]) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    changes pgfanout.file_changes[];
BEGIN
    BEGIN
        leaves := coalesce(leaves, ARRAY(SELECT leaf_oid FROM pgfanout.list_leaf_files(ARRAY[root]) ORDER BY leaf_oid <> root));
        changes := ARRAY(SELECT ROW(NULL, change_kind, root, root, (SELECT nspname FROM pg_namespace WHERE oid = t.relnamespace), t.relname, leaf,
                (SELECT format('%s.%I', relnamespace::regnamespace, relname) FROM pg_class WHERE oid = leaf), former_file_node,
                coalesce(pg_relation_filenode(leaf), 0), pgfanout.has_blocks(leaf) IS NOT FALSE, pgfanout.describe_layout(leaf))::pgfanout.file_changes
            FROM (SELECT relnamespace, relname FROM pg_class WHERE oid = root OFFSET 0) t, unnest(leaves, former_file_nodes) listed (leaf, former_file_node));
        RAISE EXCEPTION 'release the locks on the catalogs, which a prepared transaction would keep';
    EXCEPTION WHEN raise_exception THEN
    END;
    INSERT INTO pgfanout.file_changes (kind, table_oid, recorded_oid, namespace_name, table_name, leaf_oid, leaf_name, former_file_node, file_node, has_rows, layout)
    SELECT kind, table_oid, recorded_oid, namespace_name, table_name, leaf_oid, leaf_name, former_file_node, file_node, has_rows, layout FROM unnest(changes);
END $$;

-- Declares that a table of a subscription is complete with the files that it has at the call.
CREATE OR REPLACE FUNCTION pgfanout.accept_files(accepted regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pgfanout.add_file_changes('accepted', accepted, NULL, NULL);
END $$;

-- Follows the writes of a transaction to a table whose given leaves are not known to be written. The statistics only omit leaves.
-- If root is NULL, each of leaves is a table of its own.
CREATE OR REPLACE FUNCTION pgfanout.record_written_leaves(root oid, leaves oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    leaf oid;
BEGIN
    FOR leaf IN SELECT listed FROM unnest(leaves) listed
        WHERE CASE WHEN pg_stat_get_xact_tuples_inserted(listed) > 0 OR NOT (SELECT current_setting('track_counts')::boolean) THEN NOT EXISTS (
            SELECT FROM pgfanout.file_changes WHERE table_oid = coalesce(root, listed)::regclass AND leaf_oid = listed AND recorded_oid = coalesce(root, listed) AND has_rows OFFSET 0) END
    LOOP
        CONTINUE WHEN pgfanout.has_blocks(leaf) IS NOT TRUE; -- this transaction has not locked a leaf that another has
        PERFORM pgfanout.add_file_changes('written', coalesce(root, leaf), ARRAY[leaf], ARRAY[pg_relation_filenode(leaf)]);
    END LOOP;
END $$;

-- The files of a table and its descendants, for each replicated table of which they are leaves.
CREATE OR REPLACE FUNCTION pgfanout.list_descendant_files(id bigint, altered oid) RETURNS TABLE (root oid, leaf oid, file_node oid) LANGUAGE sql STABLE
SET search_path = pg_catalog, pg_temp AS $$
    WITH RECURSIVE tree (member) AS (SELECT altered UNION SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = member)) FROM tree)
    SELECT ancestor, member, relfilenode FROM tree, LATERAL (SELECT relfilenode FROM pg_class WHERE oid = member AND relkind = 'r' OFFSET 0) files,
        LATERAL (SELECT member UNION SELECT relid::oid FROM pg_partition_ancestors(member)) ancestors (ancestor)
    WHERE (SELECT true FROM pgfanout.replicated_tables WHERE subscription_id = id AND table_oid = ancestor::regclass)
$$;

-- accept_files for an operator, who may also name a partition or the parent of replicated tables.
CREATE OR REPLACE FUNCTION pgfanout.accept_table(accepted regclass) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pgfanout.add_file_changes('accepted', root, array_agg(leaf), NULL) FROM pgfanout.subscriptions, pgfanout.list_descendant_files(id, accepted)
    WHERE root <> accepted AND accepted IN (SELECT pg_partition_ancestors(leaf)) GROUP BY root;
    IF NOT FOUND OR EXISTS (SELECT FROM pgfanout.replicated_tables WHERE table_oid = accepted) THEN
        PERFORM pgfanout.accept_files(accepted);
    END IF;
END $$;

-- Records how DDL has changed the result of list_descendant_files, of which the arrays have the columns.
CREATE OR REPLACE FUNCTION pgfanout.record_file_changes(id bigint, altered oid, roots oid[], leaves oid[], file_nodes oid[]) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET enable_hashjoin = on AS $$
DECLARE
    changed record;
BEGIN
    FOR changed IN SELECT root, actual.file_node IS NULL AS is_gone, array_agg(leaf) AS leaves, array_agg(coalesce(former.file_node, 0)) AS former_file_nodes
        FROM unnest(roots, leaves, file_nodes) former (root, leaf, file_node) FULL JOIN pgfanout.list_descendant_files(id, altered) actual USING (root, leaf)
        WHERE former.file_node IS DISTINCT FROM actual.file_node OR pg_stat_get_xact_tuples_inserted(leaf) > 0 OR NOT current_setting('track_counts')::boolean
        GROUP BY 1, 2
    LOOP
        IF changed.is_gone THEN
            INSERT INTO pgfanout.file_changes (kind, table_oid, recorded_oid, leaf_oid, file_node) SELECT 'written', changed.root, changed.root, unnest(changed.leaves), 0;
        ELSE
            PERFORM pgfanout.add_file_changes('written', changed.root, changed.leaves, changed.former_file_nodes);
        END IF;
    END LOOP;
END $$;

-- Follows the removal of the rows that the publisher's partition of the given name had. A leaf of that name is then complete.
CREATE OR REPLACE FUNCTION pgfanout.record_removal(root oid, partition_namespace name, partition_name name) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pgfanout.add_file_changes('accepted', root, ARRAY[oid], NULL) FROM pg_class
    WHERE relname = partition_name AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = partition_namespace) AND relkind = 'r'
        AND root IN (SELECT relid::oid FROM pg_partition_ancestors(oid));
    INSERT INTO pgfanout.file_changes (kind, table_oid, recorded_oid, leaf_name) VALUES ('removed', root, root, format('%I.%I', partition_namespace, partition_name));
END $$;
