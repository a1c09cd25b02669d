-- These functions find the replicated tables that have lost rows through DDL on the subscriber.

-- Makes the next check take a table's present files as complete.
CREATE OR REPLACE FUNCTION pgfanout.accept_table(accepted regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO pgfanout.accepted_tables VALUES (accepted);
END $$;

-- Whether the table has a row, or NULL if it cannot be read at once. Of a large table it reads the first and last
-- blocks and a sample of the others, and then relies on the statistics.
CREATE OR REPLACE FUNCTION pgfanout.probe_rows(leaf regclass) RETURNS boolean LANGUAGE plpgsql
SET lock_timeout = '1ms' SET enable_seqscan = off AS $$
DECLARE
    has_rows boolean;
    block_count bigint;
BEGIN
    block_count := pg_relation_size(leaf) / current_setting('block_size')::int;
    IF block_count > 0 THEN
        has_rows := pg_stat_get_live_tuples(leaf) > 0 OR NULL;
        has_rows := coalesce(pgfanout.query_as_owner(leaf, format('SELECT pg_catalog.count(*) WHERE EXISTS (SELECT FROM ONLY %1$s WHERE ctid < ''(8,0)''
                UNION ALL SELECT FROM ONLY %1$s WHERE ctid > ''(%2$s,0)'' UNION ALL SELECT FROM ONLY %1$s TABLESAMPLE SYSTEM (%3$s))',
            leaf, greatest(block_count - 8, 8), least(100, 100 * 256.0 / block_count))) > 0 OR block_count > 256 AND has_rows IS TRUE, has_rows);
    ELSIF block_count = 0 THEN
        has_rows := false;
    END IF;
    RAISE EXCEPTION 'release the lock on the table';
EXCEPTION WHEN raise_exception OR lock_not_available OR syntax_error_or_access_rule_violation OR invalid_schema_name THEN
    RETURN has_rows;
END $$;

-- Marks the leaves in which a row is visible, for the check that follows a dump and restore. has_rows is no such proof, because the
-- stream can have emptied a leaf since its probe. No applier may write until the next check, which deletes the markers.
CREATE OR REPLACE FUNCTION pgfanout.mark_filled_leaves(id bigint) RETURNS void LANGUAGE plpgsql SET lock_timeout = '1ms' SET enable_seqscan = off AS $$
DECLARE
    deadline constant timestamptz := clock_timestamp() + interval '1 second';
    leaf regclass;
    is_filled boolean;
BEGIN
    FOR leaf IN SELECT leaf_oid FROM pgfanout.table_files WHERE subscription_id = id AND has_rows IS NOT FALSE LOOP
        EXIT WHEN clock_timestamp() > deadline;
        is_filled := false;
        BEGIN
            IF pg_relation_size(leaf) > 0 THEN
                is_filled := pgfanout.query_as_owner(leaf, format('SELECT pg_catalog.count(*) WHERE EXISTS (SELECT FROM ONLY %1$s WHERE ctid < ''(8,0)''
                    UNION ALL SELECT FROM ONLY %1$s WHERE ctid > ''(%2$s,0)'')', leaf, greatest(pg_relation_size(leaf) / current_setting('block_size')::int - 256, 8))) > 0;
            END IF;
            RAISE EXCEPTION 'release the lock on the table';
        EXCEPTION WHEN raise_exception OR lock_not_available OR syntax_error_or_access_rule_violation OR invalid_schema_name THEN
        END;
        INSERT INTO pgfanout.unlogged_markers SELECT id, 'filled ' || leaf::oid WHERE is_filled ON CONFLICT DO NOTHING;
    END LOOP;
END $$;

-- The number of VACUUM and ANALYZE runs, which overwrite reltuples. VACUUM FULL is not among them.
CREATE OR REPLACE FUNCTION pgfanout.count_maintenance(leaf oid) RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN current_setting('track_counts')::boolean THEN
        pg_stat_get_vacuum_count(leaf) + pg_stat_get_autovacuum_count(leaf) + pg_stat_get_analyze_count(leaf) + pg_stat_get_autoanalyze_count(leaf) END
$$;

-- A text that changes whenever ALTER TABLE gives the table a new file.
CREATE OR REPLACE FUNCTION pgfanout.describe_layout(leaf oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT ROW(relam, reltablespace, relpersistence, (SELECT sum(xmin::text::int8) FROM pg_attribute WHERE attrelid = leaf AND attnum > 0))::text
    FROM pg_class WHERE oid = leaf
$$;

-- A partitioned table is among its own members, so that one without partitions has a row.
CREATE OR REPLACE FUNCTION pgfanout.list_table_files(id bigint) RETURNS SETOF pgfanout.table_files LANGUAGE sql STABLE AS $$
    WITH RECURSIVE members (root, member) AS (
        SELECT table_oid::oid, table_oid::oid FROM pgfanout.replicated_tables WHERE subscription_id = id
        UNION ALL
        SELECT root, inhrelid FROM members JOIN pg_partitioned_table ON partrelid = member JOIN pg_inherits ON inhparent = member)
    SELECT id, root::regclass, root, nspname, t.relname, member, m.relfilenode, NULL::boolean, NULL::text, false, NULL::bigint, m.relpersistence = 'u' AND m.relkind = 'r'
    FROM members JOIN pg_class t ON t.oid = root JOIN pg_namespace n ON n.oid = t.relnamespace JOIN pg_class m ON m.oid = member
    WHERE m.relkind = 'r' OR member = root
$$;

-- Whether the numbers of a leaf's files prove a TRUNCATE. That takes them for the heap, the TOAST table and the indexes
-- in succession. A rewrite takes the two after that of the heap for its transient types, and SET TABLESPACE keeps the indexes.
CREATE OR REPLACE FUNCTION pgfanout.has_truncation_files(leaf oid) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT (SELECT min(part.relfilenode::int8) FROM pg_class part WHERE part.oid = ANY (heap.reltoastrelid || indexes)) - heap.relfilenode::int8 IN (1, 2)
        AND indexes <> '{}'
    FROM pg_class heap, LATERAL (SELECT ARRAY(SELECT indexrelid FROM pg_index WHERE indrelid = leaf AND indislive)) listed (indexes) WHERE heap.oid = leaf
$$;

-- Whether a leaf has a row that is older than its file, or NULL if it cannot be read at once. VACUUM FULL and CLUSTER keep the XIDs of the rows.
CREATE OR REPLACE FUNCTION pgfanout.has_earlier_rows(root regclass, leaf regclass) RETURNS boolean LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
BEGIN
    RETURN pgfanout.has_partition_rows(root, leaf, format('pg_catalog.age(xmin) NOT BETWEEN -1000000 AND pg_catalog.age(%L::pg_catalog.xid)',
        (SELECT xmin FROM pg_class WHERE oid = leaf)), 10000);
EXCEPTION WHEN lock_not_available OR syntax_error_or_access_rule_violation THEN
    RETURN NULL;
END $$;

-- Whether a leaf whose file has changed was truncated, or NULL if that cannot be decided at once. TRUNCATE resets
-- reltuples to -1. Any VACUUM or ANALYZE directly after it sets 0, as does a rewrite of a table that deletes have emptied.
DROP FUNCTION IF EXISTS pgfanout.was_truncated(pgfanout.table_files, boolean, boolean);
CREATE OR REPLACE FUNCTION pgfanout.was_truncated(stored pgfanout.table_files, has_recent_deletes boolean, is_filled boolean, has_recent_updates boolean)
RETURNS boolean LANGUAGE sql AS $$
    SELECT CASE WHEN has_same_layout AND (reltuples < 0 OR pgfanout.has_truncation_files(oid)) THEN stored.has_rows IS NOT FALSE OR is_filled IS TRUE
        WHEN stored.has_rows IS FALSE THEN false
        WHEN has_deletes AND (NOT has_same_layout OR stored.maintenance_count = pgfanout.count_maintenance(oid)) THEN false
        -- With an index, has_truncation_files has found a rewrite, and the stream's deletes explain that it is empty.
        WHEN has_recent_deletes AND EXISTS (SELECT FROM pg_index WHERE indrelid = stored.leaf_oid AND indislive) THEN false
        WHEN has_same_layout AND reltuples = 0 THEN true
        WHEN has_same_layout AND stored.has_rows AND (has_deletes OR has_recent_updates OR pg_stat_get_tuples_updated(oid) > 0) IS NOT TRUE AND current_setting('track_counts')::boolean
            THEN NOT pgfanout.has_earlier_rows(stored.table_oid, oid)
        ELSE NOT pgfanout.probe_rows(oid) END
    FROM pg_class, LATERAL (SELECT pgfanout.describe_layout(oid) = stored.layout, has_recent_deletes OR pg_stat_get_tuples_deleted(oid) > 0) compared (has_same_layout, has_deletes)
    WHERE oid = stored.leaf_oid
$$;

-- Updates pgfanout.table_files, and returns the tables that have lost rows. Their names are in UTF-8.
-- The arrays have the tables that the stream can have emptied, filled and updated since their last probe.
DROP FUNCTION IF EXISTS pgfanout.check_table_files(bigint), pgfanout.check_table_files(bigint, oid[], oid[]);
CREATE OR REPLACE FUNCTION pgfanout.check_table_files(id bigint, recently_deleted_oids oid[] DEFAULT NULL, filled_oids oid[] DEFAULT NULL, updated_oids oid[] DEFAULT NULL)
RETURNS TABLE (lost_oid oid, lost_namespace bytea, lost_name bytea, cause text)
LANGUAGE plpgsql SET jit = off AS $$
DECLARE
    pair record;
    stored pgfanout.table_files;
    actual pgfanout.table_files;
    successor oid;
    has_lost_rows boolean;
    restored_truncated_oids oid[];
    restored_filled_oids oid[];
    restored_renamed_files pgfanout.table_files[];
    locked_oids oid[];
    former_oids oid[];
BEGIN
    PERFORM set_config('synchronous_commit', 'off', true);
    -- An accepted table that has replaced a replicated one is replicated too. EXCEPT precedes the joins, which outdated statistics can make quadratic.
    FOR successor IN INSERT INTO pgfanout.replicated_tables SELECT DISTINCT id, a.table_oid
        FROM (SELECT table_oid FROM pgfanout.accepted_tables EXCEPT SELECT table_oid FROM pgfanout.replicated_tables WHERE subscription_id = id OFFSET 0) a
            JOIN pg_class c ON c.oid = a.table_oid JOIN pg_namespace n ON n.oid = c.relnamespace
            JOIN pgfanout.table_files f ON (f.subscription_id, f.namespace_name, f.table_name) = (id, n.nspname, c.relname) AND f.table_oid <> a.table_oid
        WHERE pgfanout.find_other_writer(id, a.table_oid) IS NULL ON CONFLICT DO NOTHING RETURNING table_oid
    LOOP
        PERFORM pgfanout.add_unrecorded_partitions(successor);
    END LOOP;
    UPDATE pgfanout.table_files SET is_truncated = true WHERE subscription_id = id AND is_unlogged AND NOT is_truncated
        AND (id, 'unlogged table') NOT IN (TABLE pgfanout.unlogged_markers);
    former_oids := ARRAY(SELECT unnest(ARRAY[recorded_oid, leaf_oid]) FROM pgfanout.table_files WHERE subscription_id = id AND table_oid <> recorded_oid);
    IF former_oids <> '{}' THEN
        -- A restored table that no longer exists is compared like any other dropped one.
        UPDATE pgfanout.table_files f SET recorded_oid = table_oid WHERE subscription_id = id AND NOT EXISTS (SELECT FROM pg_class WHERE oid = f.table_oid)
            AND NOT EXISTS (SELECT FROM pgfanout.table_files WHERE subscription_id = id AND recorded_oid = f.table_oid);
        -- A dump has no names of the leaves, so only their number can show that one with rows is missing. An empty leaf
        -- whose OID follows that of a restored index was created after the restore.
        UPDATE pgfanout.table_files SET is_truncated = true WHERE subscription_id = id AND table_oid = ANY (ARRAY(
            SELECT table_oid FROM pgfanout.table_files WHERE subscription_id = id AND table_oid <> recorded_oid AND leaf_oid <> recorded_oid AND has_rows
            EXCEPT ALL SELECT table_oid FROM pgfanout.list_table_files(id) WHERE leaf_oid <> recorded_oid
                AND CASE WHEN leaf_oid > 'pgfanout.table_files_pkey'::regclass::oid THEN pgfanout.probe_rows(leaf_oid) IS NOT FALSE ELSE true END));
        UPDATE pgfanout.table_files SET is_truncated = true WHERE subscription_id = id AND table_oid = ANY (ARRAY(
            SELECT table_oid FROM pgfanout.table_files WHERE subscription_id = id AND table_oid <> recorded_oid
                AND (id, 'filled ' || leaf_oid) IN (TABLE pgfanout.unlogged_markers)
            EXCEPT ALL SELECT table_oid FROM pgfanout.list_table_files(id) WHERE pgfanout.probe_rows(leaf_oid) IS NOT FALSE));
    END IF;
    DELETE FROM pgfanout.unlogged_markers WHERE subscription_id = id AND event LIKE 'filled %';
    -- One snapshot shows an applier's DDL together with its row in accepted_tables.
    FOR pair IN WITH accepted AS (DELETE FROM pgfanout.accepted_tables
            WHERE table_oid IN (SELECT table_oid FROM pgfanout.replicated_tables WHERE subscription_id = id) RETURNING table_oid),
        accepted_leaves AS (SELECT leaf_oid FROM pgfanout.table_files WHERE subscription_id = id AND table_oid IN (TABLE accepted))
        SELECT s.file AS stored, a AS actual, leaf_oid IN (TABLE accepted_leaves) AS is_accepted, pgfanout.describe_layout(a.leaf_oid) AS layout
        FROM (SELECT f AS file, recorded_oid, leaf_oid FROM pgfanout.table_files f WHERE subscription_id = id) s
            FULL JOIN pgfanout.list_table_files(id) a USING (recorded_oid, leaf_oid)
        WHERE ((s.file).table_oid, (s.file).namespace_name, (s.file).table_name, (s.file).file_node, (s.file).is_unlogged, (s.file).is_truncated)
            IS DISTINCT FROM (a.table_oid, a.namespace_name, a.table_name, a.file_node, a.is_unlogged, false) OR leaf_oid IN (TABLE accepted_leaves)
    LOOP
        stored := pair.stored;
        actual := pair.actual;
        cause := NULL;
        -- A TRUNCATE that release 0.1.0 has prepared has no row in accepted_tables, so the first record of a file awaits the verdict.
        IF stored.leaf_oid IS NULL THEN
            locked_oids := coalesce(locked_oids, ARRAY(SELECT relation FROM pg_lock_status() WHERE pid IS NULL AND locktype = 'relation' AND mode = 'AccessExclusiveLock'
                AND database = (SELECT oid FROM pg_database WHERE datname = current_database())));
            CONTINUE WHEN actual.leaf_oid = ANY (locked_oids);
        END IF;
        IF stored.table_oid <> stored.recorded_oid THEN
            IF NOT pair.is_accepted AND (SELECT (relnamespace::regnamespace::text, relname) <> (quote_ident(stored.namespace_name), stored.table_name)
                FROM pg_class WHERE oid = stored.table_oid)
            THEN
                restored_renamed_files := restored_renamed_files || stored;
            END IF;
            IF stored.is_truncated AND NOT pair.is_accepted THEN
                restored_truncated_oids := restored_truncated_oids || stored.table_oid::oid;
            ELSIF stored.has_rows AND NOT pair.is_accepted THEN
                restored_filled_oids := restored_filled_oids || stored.table_oid::oid;
            END IF;
        ELSIF stored.table_oid = stored.recorded_oid AND NOT pair.is_accepted THEN
            successor := (SELECT oid FROM pg_class WHERE relname = stored.table_name
                AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = stored.namespace_name));
            has_lost_rows := stored.is_truncated OR CASE WHEN stored.file_node <> actual.file_node THEN pgfanout.was_truncated(stored, stored.recorded_oid = ANY (recently_deleted_oids),
                stored.recorded_oid = ANY (filled_oids), stored.recorded_oid = ANY (updated_oids)) ELSE false END;
            CONTINUE WHEN has_lost_rows IS NULL;
            cause := CASE
                WHEN successor <> stored.recorded_oid THEN (SELECT 'it was created again'
                    WHERE NOT EXISTS (SELECT FROM pgfanout.replicated_tables WHERE subscription_id = id AND table_oid = successor))
                WHEN NOT EXISTS (SELECT FROM pg_class WHERE oid = stored.recorded_oid) THEN 'it was dropped'
                WHEN EXISTS (SELECT FROM pgfanout.partially_published_tables WHERE subscription_id = id AND table_oid = stored.table_oid) THEN NULL
                WHEN actual.leaf_oid IS NULL THEN CASE WHEN stored.has_rows OR has_lost_rows THEN 'a partition was dropped or detached' END
                WHEN has_lost_rows AND (stored.is_unlogged OR actual.is_unlogged) THEN 'it or one of its partitions was UNLOGGED during a crash or truncation'
                WHEN has_lost_rows THEN 'it or one of its partitions was truncated'
            END;
        END IF;
        IF cause IS NULL THEN
            DELETE FROM pgfanout.table_files WHERE (subscription_id, recorded_oid, leaf_oid) = (id, stored.recorded_oid, stored.leaf_oid);
            actual.layout := pair.layout; -- a later snapshot could show the layout of a later file
            INSERT INTO pgfanout.table_files SELECT actual.* WHERE actual.leaf_oid IS NOT NULL;
            INSERT INTO pgfanout.unlogged_markers SELECT id, 'unlogged table' WHERE actual.is_unlogged ON CONFLICT DO NOTHING;
        ELSE
            UPDATE pgfanout.table_files SET is_truncated = true WHERE (subscription_id, recorded_oid, leaf_oid) = (id, stored.recorded_oid, stored.leaf_oid)
                AND NOT is_truncated AND file_node <> actual.file_node;
            RETURN QUERY SELECT stored.recorded_oid, convert_to(stored.namespace_name, 'UTF8'), convert_to(stored.table_name, 'UTF8'), cause;
        END IF;
    END LOOP;
    -- has_rows can be outdated in a dump, so the statistics must show that the restore has loaded rows into an earlier file.
    IF restored_filled_oids IS NOT NULL THEN
        restored_truncated_oids := restored_truncated_oids || (SELECT array_agg(recorded_oid) FROM pgfanout.table_files
            WHERE subscription_id = id AND CASE WHEN file_node <> leaf_oid AND pg_stat_get_tuples_inserted(leaf_oid) > pg_stat_get_tuples_deleted(leaf_oid)
                AND recorded_oid = ANY (restored_filled_oids) THEN NOT pgfanout.probe_rows(leaf_oid) END);
    END IF;
    -- The next comparison looks for a successor under the name in the dump.
    IF restored_renamed_files IS NOT NULL THEN
        UPDATE pgfanout.table_files f SET namespace_name = r.namespace_name, table_name = r.table_name FROM unnest(restored_renamed_files) r
        WHERE f.subscription_id = id AND f.recorded_oid = r.table_oid;
    END IF;
    IF restored_truncated_oids IS NOT NULL OR restored_renamed_files IS NOT NULL THEN
        UPDATE pgfanout.table_files SET is_truncated = true WHERE subscription_id = id AND recorded_oid = ANY (restored_truncated_oids);
        RETURN QUERY SELECT * FROM pgfanout.check_table_files(id);
    END IF;
    -- An outdated has_rows hides a loss only if it is false, so a sample of the other leaves suffices.
    WITH leaves AS (SELECT ctid AS location, leaf_oid, has_rows, (recorded_oid = ANY (recently_deleted_oids)) IS TRUE AS has_deletes
        FROM pgfanout.table_files WHERE subscription_id = id AND file_node = pg_relation_filenode(leaf_oid)),
    probed AS MATERIALIZED (SELECT location, pgfanout.probe_rows(leaf_oid) AS result, pgfanout.describe_layout(leaf_oid) AS new_layout,
            pgfanout.count_maintenance(leaf_oid) AS new_count
        FROM (SELECT * FROM leaves WHERE has_rows IS NOT TRUE UNION ALL (SELECT * FROM leaves WHERE has_rows AND NOT has_deletes ORDER BY random() LIMIT 16)
            UNION ALL (SELECT * FROM leaves WHERE has_rows AND has_deletes ORDER BY random() LIMIT 256)) sample)
    UPDATE pgfanout.table_files SET has_rows = result, layout = new_layout, maintenance_count = new_count FROM probed
    WHERE ctid = location AND (has_rows, layout, maintenance_count) IS DISTINCT FROM (result, new_layout, new_count)
        -- The probe may have read the file of a later TRUNCATE.
        AND CASE WHEN result IS NOT NULL THEN file_node = pg_relation_filenode(leaf_oid) END;
    PERFORM pgfanout.delete_dangling_records(id);
END $$;
