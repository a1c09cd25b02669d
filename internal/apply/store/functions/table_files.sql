-- These functions find the replicated tables that can have lost rows through DDL or a restore on the subscriber.
--
-- A leaf whose file is replaced or missing is intact only on one of these proofs:
--
--   - The subscription has done that itself, or an operator has accepted it; see file_changes.sql.
--   - The leaf has never had a replicated row.
--   - It has a row that precedes the horizon, which is the xmin of a snapshot that had the former file. Any row that follows a
--     TRUNCATE has a later XID, whereas VACUUM FULL, CLUSTER and SET TABLESPACE keep the XIDs.
--
-- Otherwise it is 'unproven', and needs a copy. Only a leaf with rows that was evidently truncated or dropped awaits an operator instead,
-- who may have intended that.

DROP FUNCTION IF EXISTS pgfanout.was_truncated(pgfanout.table_files, boolean, boolean), pgfanout.was_truncated(pgfanout.table_files, boolean, boolean, boolean),
    pgfanout.check_table_files(bigint), pgfanout.check_table_files(bigint, oid[], oid[]), pgfanout.check_table_files(bigint, oid[], oid[], oid[]),
    pgfanout.mark_filled_leaves(bigint), pgfanout.count_maintenance(oid), pgfanout.list_table_files(bigint), pgfanout.has_truncation_files(oid);

-- Records as replicated each accepted or released table that has the name of a replicated one.
CREATE OR REPLACE FUNCTION pgfanout.add_successor_tables(own_id bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    successor oid;
BEGIN
    -- EXCEPT precedes the joins, which outdated statistics can make quadratic.
    FOR successor IN INSERT INTO pgfanout.replicated_tables SELECT DISTINCT own_id, a.table_oid
        FROM (SELECT table_oid FROM pgfanout.file_changes WHERE kind IN ('accepted', 'released')
                EXCEPT SELECT table_oid FROM pgfanout.replicated_tables WHERE subscription_id = own_id OFFSET 0) a
            JOIN pg_class c ON c.oid = a.table_oid JOIN pg_namespace n ON n.oid = c.relnamespace
            JOIN pgfanout.leaf_files f ON (f.subscription_id, f.namespace_name, f.table_name) = (own_id, n.nspname, c.relname) AND f.table_oid <> a.table_oid
        WHERE pgfanout.find_other_writer(own_id, a.table_oid) IS NULL ON CONFLICT DO NOTHING RETURNING table_oid
    LOOP
        PERFORM pgfanout.add_unrecorded_partitions(successor);
    END LOOP;
END $$;

-- Applies one row of pgfanout.file_changes to pgfanout.leaf_files.
CREATE OR REPLACE FUNCTION pgfanout.apply_file_change(own_id bigint, change pgfanout.file_changes) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off AS $$
BEGIN
    IF change.kind = 'released' THEN
        UPDATE pgfanout.leaf_files SET namespace_name = nspname, table_name = relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
        WHERE (subscription_id, recorded_oid) = (own_id, change.recorded_oid) AND c.oid = change.table_oid;
        DELETE FROM pgfanout.leaf_files WHERE (subscription_id, recorded_oid) = (own_id, change.recorded_oid) AND NOT FOUND;
    ELSIF change.kind = 'removed' THEN
        -- The subscriber can have dropped that partition first, or can have lost the same rows from one of another name.
        DELETE FROM pgfanout.leaf_files WHERE (subscription_id, recorded_oid, leaf_name) = (own_id, change.recorded_oid, change.leaf_name)
            AND recorded_oid NOT IN (SELECT pg_partition_ancestors(leaf_oid));
        UPDATE pgfanout.leaf_files SET state = 'unproven' WHERE (subscription_id, recorded_oid) = (own_id, change.recorded_oid)
            AND (state = 'truncated' OR is_written AND leaf_oid <> recorded_oid AND recorded_oid NOT IN (SELECT pg_partition_ancestors(leaf_oid)));
    ELSIF change.kind = 'written' AND change.file_node = 0 THEN
        DELETE FROM pgfanout.leaf_files WHERE (subscription_id, recorded_oid, leaf_oid) = (own_id, change.recorded_oid, change.leaf_oid);
    ELSE
        INSERT INTO pgfanout.leaf_files AS stored (subscription_id, table_oid, recorded_oid, namespace_name, table_name, leaf_oid, leaf_name, file_node, is_written, has_rows, layout)
        VALUES (own_id, change.table_oid, change.recorded_oid, change.namespace_name, change.table_name, change.leaf_oid, change.leaf_name, change.file_node,
            change.has_rows, change.has_rows, change.layout)
        ON CONFLICT (subscription_id, recorded_oid, leaf_oid) DO UPDATE SET file_node = change.file_node, is_written = stored.is_written OR change.has_rows,
            has_rows = change.has_rows, layout = change.layout
        -- Otherwise the file had been replaced before, which remains to be examined.
        WHERE change.kind = 'accepted' OR stored.file_node = change.former_file_node OR NOT stored.is_written;
        UPDATE pgfanout.leaf_files SET table_oid = change.table_oid, namespace_name = change.namespace_name, table_name = change.table_name, state = 'intact', is_unlogged = false
        WHERE change.kind = 'accepted' AND (subscription_id, recorded_oid, leaf_oid) = (own_id, change.recorded_oid, change.leaf_oid);
    END IF;
END $$;

-- Consumes the subscription's rows of pgfanout.file_changes, and returns the tables that were accepted under their present OIDs.
CREATE OR REPLACE FUNCTION pgfanout.apply_file_changes(own_id bigint, is_discarded boolean, OUT accepted_oids oid[]) LANGUAGE plpgsql AS $$
DECLARE
    changes pgfanout.file_changes[];
    change pgfanout.file_changes;
    accepted_table regclass;
BEGIN
    accepted_oids := '{}';
    -- Earlier releases, and the transactions that they have prepared, name only the table.
    FOR accepted_table IN DELETE FROM pgfanout.accepted_tables WHERE true RETURNING table_oid LOOP
        PERFORM pgfanout.accept_files(accepted_table);
    END LOOP;
    IF NOT EXISTS (TABLE pgfanout.file_changes) THEN RETURN; END IF;
    PERFORM pgfanout.add_successor_tables(own_id);
    WITH consumed AS (DELETE FROM pgfanout.file_changes c WHERE table_oid IN (SELECT table_oid FROM pgfanout.replicated_tables WHERE subscription_id = own_id) RETURNING c)
    SELECT coalesce(array_agg(c ORDER BY (c).id), '{}') INTO changes FROM consumed WHERE NOT is_discarded;
    DELETE FROM pgfanout.file_changes WHERE (SELECT true FROM pg_class WHERE oid = table_oid) IS NULL AND table_oid NOT IN (SELECT table_oid FROM pgfanout.replicated_tables);
    FOREACH change IN ARRAY changes LOOP
        PERFORM pgfanout.apply_file_change(own_id, change);
    END LOOP;
    -- The acceptance of a table also covers the leaves that it lacks, and its records from before a swap or a restore.
    WITH acceptances AS MATERIALIZED (SELECT table_oid, max(id) AS id FROM unnest(changes) WHERE kind = 'accepted' AND leaf_oid = recorded_oid GROUP BY 1),
        obsolete AS (SELECT table_oid, recorded_oid, leaf_oid FROM pgfanout.leaf_files WHERE subscription_id = own_id AND table_oid IN (SELECT table_oid FROM acceptances)
            EXCEPT SELECT table_oid, recorded_oid, leaf_oid FROM unnest(changes) c JOIN acceptances a USING (table_oid) WHERE c.id >= a.id)
    DELETE FROM pgfanout.leaf_files WHERE ctid = ANY (ARRAY(SELECT (SELECT ctid FROM pgfanout.leaf_files
        WHERE (subscription_id, recorded_oid, leaf_oid) = (own_id, o.recorded_oid, o.leaf_oid)) FROM obsolete o));
    accepted_oids := ARRAY(SELECT recorded_oid FROM unnest(changes) WHERE kind = 'accepted' AND leaf_oid = recorded_oid AND table_oid = recorded_oid);
END $$;

-- Gives the present OIDs and files to the records of restored tables: those with another OID, or all except accepted_oids if is_restored.
-- A dump does not identify the leaves, so a table is unproven if fewer of them have rows than were written. It keeps the name in the dump.
CREATE OR REPLACE FUNCTION pgfanout.bind_restored_files(own_id bigint, is_restored boolean, accepted_oids oid[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    WITH former AS (DELETE FROM pgfanout.leaf_files
            WHERE subscription_id = own_id AND (table_oid <> recorded_oid OR is_restored AND recorded_oid <> ALL (accepted_oids)) RETURNING *),
        tables AS MATERIALIZED (SELECT table_oid, min(namespace_name) AS namespace_name, min(table_name) AS table_name, count(*) FILTER (WHERE is_written) AS written_count,
            min(state) FILTER (WHERE state <> 'intact') AS state FROM former GROUP BY 1),
        leaves AS MATERIALIZED (SELECT t.*, coalesce(a.leaf_oid, t.table_oid) AS leaf_oid, a.leaf_name, coalesce(a.file_node, 0) AS file_node,
                CASE WHEN written_count > 0 AND a.file_node <> 0 THEN pgfanout.has_restored_rows(t.table_oid, a.leaf_oid) END AS has_rows
            FROM tables t LEFT JOIN LATERAL (SELECT * FROM pgfanout.list_leaf_files(ARRAY[t.table_oid::oid]) OFFSET 0) a ON true)
    INSERT INTO pgfanout.leaf_files (subscription_id, table_oid, recorded_oid, namespace_name, table_name, leaf_oid, leaf_name, file_node, is_written, has_rows, layout, state)
    SELECT own_id, table_oid, table_oid, namespace_name, table_name, leaf_oid, leaf_name, file_node, has_rows IS TRUE OR pgfanout.has_blocks(leaf_oid) IS NOT FALSE,
        nullif(has_rows, false), pgfanout.describe_layout(leaf_oid),
        CASE WHEN leaf_oid <> table_oid THEN 'intact' WHEN state IS NOT NULL THEN state
            WHEN count(*) FILTER (WHERE has_rows) OVER (PARTITION BY table_oid) < written_count THEN 'unproven' ELSE 'intact' END
    FROM leaves ON CONFLICT DO NOTHING;
END $$;

-- The state of a written leaf whose file has changed, or NULL if it cannot be read at once. TRUNCATE sets reltuples to -1, as only ALTER TABLE also does.
CREATE OR REPLACE FUNCTION pgfanout.examine_changed_file(stored pgfanout.leaf_files, horizon bigint) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    is_horizon_recent constant boolean := pg_snapshot_xmax(pg_current_snapshot())::text::bigint - horizon BETWEEN 0 AND 2 ^ 30;
    has_older_rows constant boolean := pgfanout.has_older_rows(stored.table_oid, stored.leaf_oid, CASE WHEN is_horizon_recent THEN age(horizon::text::xid8::xid) END);
BEGIN
    RETURN CASE WHEN has_older_rows THEN 'intact'
        WHEN stored.has_rows AND (SELECT reltuples < 0 FROM pg_class WHERE oid = stored.leaf_oid) AND stored.layout = pgfanout.describe_layout(stored.leaf_oid) THEN 'truncated'
        WHEN NOT has_older_rows THEN 'unproven' END;
END $$;

-- Compares the records with the present files, and returns the tables that are not intact, with their names in UTF-8.
CREATE OR REPLACE FUNCTION pgfanout.compare_leaf_files(own_id bigint, verified_horizon bigint)
RETURNS TABLE (lost_oid oid, lost_namespace bytea, lost_name bytea, cause text, needs_copy boolean) LANGUAGE plpgsql AS $$
DECLARE
    pair record;
    stored pgfanout.leaf_files;
    new_state text;
    successor oid;
    locked_oids oid[];
BEGIN
    FOR pair IN SELECT s.file AS stored, a.*
        FROM (SELECT f AS file, recorded_oid, leaf_oid FROM pgfanout.leaf_files f WHERE subscription_id = own_id) s
            FULL JOIN pgfanout.list_leaf_files(ARRAY(SELECT table_oid::oid FROM pgfanout.replicated_tables WHERE subscription_id = own_id)) a USING (recorded_oid, leaf_oid)
        WHERE ((s.file).namespace_name, (s.file).table_name, (s.file).leaf_name, (s.file).file_node, (s.file).is_unlogged, (s.file).state, (s.file).horizon)
            IS DISTINCT FROM (a.namespace_name, a.table_name, a.leaf_name, a.file_node, a.is_unlogged, 'intact', NULL)
    LOOP
        stored := pair.stored;
        new_state := coalesce(stored.state, 'intact');
        cause := NULL;
        IF stored.leaf_oid IS NULL THEN
            -- A transaction that an earlier release has prepared does not record its new file.
            locked_oids := coalesce(locked_oids, ARRAY(SELECT relation FROM pg_lock_status() WHERE pid IS NULL AND locktype = 'relation' AND mode = 'AccessExclusiveLock'
                AND database = (SELECT oid FROM pg_database WHERE datname = current_database())));
            CONTINUE WHEN pair.leaf_oid = ANY (locked_oids);
        ELSE
            -- A change that has committed since apply_file_changes can explain the difference.
            IF new_state = 'intact' AND (EXISTS (SELECT FROM pgfanout.file_changes WHERE table_oid = stored.table_oid) OR EXISTS (TABLE pgfanout.accepted_tables)) THEN
                new_state := NULL;
            ELSIF new_state = 'intact' AND stored.is_written AND pair.leaf_oid IS NULL THEN
                new_state := CASE WHEN stored.has_rows THEN 'truncated' ELSE 'unproven' END;
            ELSIF new_state = 'intact' AND stored.is_written AND stored.file_node <> pair.file_node THEN
                new_state := pgfanout.examine_changed_file(stored, coalesce(stored.horizon, verified_horizon));
            END IF;
            IF new_state IS NULL THEN
                UPDATE pgfanout.leaf_files SET horizon = coalesce(verified_horizon, 0)
                WHERE (subscription_id, recorded_oid, leaf_oid) = (own_id, stored.recorded_oid, stored.leaf_oid) AND horizon IS NULL;
                CONTINUE;
            END IF;
            successor := (SELECT oid FROM pg_class WHERE relname = stored.table_name AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = stored.namespace_name));
            needs_copy := false;
            IF successor <> stored.recorded_oid THEN
                cause := (SELECT 'it was created again' WHERE NOT EXISTS (SELECT FROM pgfanout.replicated_tables WHERE subscription_id = own_id AND table_oid = successor));
            ELSIF NOT EXISTS (SELECT FROM pg_class WHERE oid = stored.recorded_oid) THEN
                cause := 'it was dropped';
            ELSIF new_state <> 'intact' AND NOT EXISTS (SELECT FROM pgfanout.partially_published_tables WHERE subscription_id = own_id AND table_oid = stored.table_oid) THEN
                needs_copy := new_state = 'unproven';
                cause := CASE WHEN pair.leaf_oid IS NULL THEN 'a partition was dropped or detached'
                    WHEN needs_copy THEN 'it or one of its partitions was rewritten, truncated or restored'
                    WHEN stored.is_unlogged OR pair.is_unlogged THEN 'it or one of its partitions was UNLOGGED during a crash or truncation'
                    ELSE 'it or one of its partitions was truncated' END;
            END IF;
        END IF;
        IF cause IS NOT NULL THEN
            RETURN QUERY SELECT stored.recorded_oid, convert_to(stored.namespace_name, 'UTF8'), convert_to(stored.table_name, 'UTF8'), cause, needs_copy;
        END IF;
        IF cause IS NULL AND pair.leaf_oid IS NULL THEN
            DELETE FROM pgfanout.leaf_files WHERE (subscription_id, recorded_oid, leaf_oid) = (own_id, stored.recorded_oid, stored.leaf_oid);
        ELSIF cause IS NULL OR needs_copy AND pair.leaf_oid IS NOT NULL THEN
            INSERT INTO pgfanout.leaf_files AS f VALUES (own_id, pair.recorded_oid, pair.recorded_oid, pair.namespace_name, pair.table_name, pair.leaf_oid, pair.leaf_name,
                pair.file_node, pair.is_unlogged, stored.leaf_oid IS NULL AND pgfanout.has_blocks(pair.leaf_oid) IS NOT FALSE, CASE WHEN cause IS NULL THEN 'intact' ELSE new_state END)
            ON CONFLICT (subscription_id, recorded_oid, leaf_oid) DO UPDATE
                SET (namespace_name, table_name, leaf_name, file_node, is_unlogged, state, horizon, has_rows)
                    = (excluded.namespace_name, excluded.table_name, excluded.leaf_name, excluded.file_node, excluded.is_unlogged, excluded.state, NULL, NULL)
                WHERE cause IS NULL OR (f.file_node, f.is_unlogged, f.state) <> (excluded.file_node, excluded.is_unlogged, excluded.state);
            INSERT INTO pgfanout.unlogged_markers SELECT own_id, 'unlogged table' WHERE pair.is_unlogged ON CONFLICT DO NOTHING;
        ELSIF stored.file_node <> pair.file_node AND stored.state <> new_state THEN -- a missing leaf can be attached again
            UPDATE pgfanout.leaf_files SET state = new_state WHERE (subscription_id, recorded_oid, leaf_oid) = (own_id, stored.recorded_oid, stored.leaf_oid);
        END IF;
    END LOOP;
END $$;

-- Updates is_written, has_rows and layout. An outdated has_rows only selects between a copy and an operator, so a sample of the filled leaves suffices.
CREATE OR REPLACE FUNCTION pgfanout.probe_leaf_files(own_id bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    UPDATE pgfanout.leaf_files SET is_written = true WHERE subscription_id = own_id AND CASE WHEN NOT is_written AND file_node <> 0 THEN pgfanout.has_blocks(leaf_oid) END;
    WITH leaves AS (SELECT ctid AS location, leaf_oid, has_rows, pg_stat_get_live_tuples(leaf_oid) = 0 AND pg_stat_get_tuples_deleted(leaf_oid) > 0 AS seems_emptied
        FROM pgfanout.leaf_files WHERE subscription_id = own_id AND (is_written OR has_rows IS NULL) AND file_node = pg_relation_filenode(leaf_oid)),
    probed AS MATERIALIZED (SELECT location, pgfanout.probe_rows(leaf_oid) AS result, pgfanout.describe_layout(leaf_oid) AS new_layout
        FROM (SELECT * FROM leaves WHERE has_rows IS NOT TRUE UNION ALL (SELECT * FROM leaves WHERE has_rows AND NOT seems_emptied ORDER BY random() LIMIT 16)
            UNION ALL (SELECT * FROM leaves WHERE has_rows AND seems_emptied ORDER BY random() LIMIT 256)) sample)
    UPDATE pgfanout.leaf_files SET has_rows = result, layout = new_layout FROM probed
    WHERE ctid = location AND (has_rows, layout) IS DISTINCT FROM (result, new_layout)
        -- The probe may have read the file of a later TRUNCATE.
        AND CASE WHEN result IS NOT NULL THEN file_node = pg_relation_filenode(leaf_oid) END;
END $$;

-- Updates pgfanout.leaf_files, and returns the result of compare_leaf_files. last_horizon is the xmin of a snapshot that precedes an
-- earlier call on this server, or NULL. The call stores its own horizon if must_store, or if that costs no additional write, or after many XIDs.
CREATE OR REPLACE FUNCTION pgfanout.check_leaf_files(own_id bigint, last_horizon bigint, must_store boolean)
RETURNS TABLE (lost_oid oid, lost_namespace bytea, lost_name bytea, cause text, needs_copy boolean) LANGUAGE plpgsql SET jit = off AS $$
DECLARE
    max_horizon_age constant bigint := 1000;
    new_horizon constant bigint := pg_snapshot_xmin(pg_current_snapshot())::text::bigint;
    stored record;
BEGIN
    PERFORM set_config('synchronous_commit', 'off', true);
    SELECT true AS is_found, horizon, xmin <> writer_xid AS is_restored INTO stored FROM pgfanout.file_checks WHERE subscription_id = own_id;
    UPDATE pgfanout.leaf_files SET state = 'truncated' WHERE subscription_id = own_id AND is_unlogged AND state <> 'truncated'
        AND (own_id, 'unlogged table') NOT IN (TABLE pgfanout.unlogged_markers);
    -- The changes before a subscription's first check are those of one that has ended.
    PERFORM pgfanout.bind_restored_files(own_id, stored.is_restored IS TRUE, pgfanout.apply_file_changes(own_id, stored.is_found IS NULL));
    RETURN QUERY SELECT * FROM pgfanout.compare_leaf_files(own_id, CASE WHEN stored.is_restored IS NOT TRUE THEN greatest(stored.horizon, last_horizon) END);
    PERFORM pgfanout.probe_leaf_files(own_id);
    PERFORM pgfanout.delete_dangling_records(own_id);
    IF must_store OR stored.is_restored IS NOT FALSE OR pg_current_xact_id_if_assigned() IS NOT NULL OR new_horizon - stored.horizon > max_horizon_age THEN
        UPDATE pgfanout.file_checks SET horizon = new_horizon, writer_xid = pg_current_xact_id()::xid WHERE subscription_id = own_id;
        INSERT INTO pgfanout.file_checks SELECT own_id, new_horizon, pg_current_xact_id()::xid WHERE NOT FOUND;
    END IF;
END $$;

-- Clears is_written of the leaves that are empty again. No writer may be connected, since it records only the leaves that were not written.
CREATE OR REPLACE FUNCTION pgfanout.reset_written_leaves(own_id bigint) RETURNS void LANGUAGE sql AS $$
    UPDATE pgfanout.leaf_files SET is_written = false WHERE subscription_id = own_id
        -- The file is compared after its size, because a TRUNCATE must not pass.
        AND CASE WHEN NOT is_written OR has_rows OR state <> 'intact' THEN false WHEN NOT pgfanout.has_blocks(leaf_oid) THEN file_node = pg_relation_filenode(leaf_oid) END
$$;
