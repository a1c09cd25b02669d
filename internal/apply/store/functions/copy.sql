-- A writer's settings permit only index lookups, whereas these statements join whole tables. It also undoes what
-- a statement sets for the table's triggers: the role and every planner setting of a writer.
CREATE OR REPLACE FUNCTION pgfanout.execute_bulk(statement text) RETURNS void LANGUAGE plpgsql
SET enable_seqscan = on SET enable_hashjoin = on SET enable_sort = on SET enable_mergejoin = on SET enable_material = on SET enable_nestloop = off
SET enable_hashagg = on SET enable_bitmapscan = off SET enable_memoize = off SET enable_incremental_sort = off SET max_parallel_workers_per_gather = 0 SET jit = off
SET plan_cache_mode = force_generic_plan SET work_mem = '32MB' SET row_security = off AS $$
DECLARE
    replication_role text := pg_catalog.current_setting('session_replication_role');
BEGIN
    EXECUTE statement;
    RESET ROLE;
    PERFORM pgfanout.restore_text_settings();
    IF pg_catalog.current_setting('session_replication_role') <> replication_role THEN
        PERFORM pg_catalog.set_config('session_replication_role', replication_role, false);
    END IF;
END $$;

-- Whether an object uses a user-defined function or operator, or a type other than an enum, a base type or an array of those.
CREATE OR REPLACE FUNCTION pgfanout.has_user_dependency(class oid, id oid) RETURNS boolean LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT EXISTS (SELECT FROM pg_depend WHERE classid = class AND objid = id AND (refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)
        OR refclassid = 'pg_type'::regclass AND (SELECT typtype NOT IN ('b', 'e') FROM pg_type
            WHERE oid = (SELECT coalesce(nullif(typelem, 0), oid) FROM pg_type WHERE oid = refobjid))))
$$;

-- The indexes of a table that can be created again exactly. definition is the text after the table's name, and completion has the statements
-- that follow the build. With allows_dependents, a foreign key or a view may depend on the index, and the table may be a partition.
DROP FUNCTION IF EXISTS pgfanout.list_rebuildable_indexes(oid);
CREATE OR REPLACE FUNCTION pgfanout.list_rebuildable_indexes(table_oid oid, allows_dependents boolean)
RETURNS TABLE (index_oid oid, index_name name, create_command text, definition text, is_constraint boolean, completion text) LANGUAGE plpgsql STABLE
SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY SELECT c.oid, c.relname, command,
        substr(pg_get_indexdef(c.oid), length(format('%s %I ON %s.%I ', command, c.relname, t.relnamespace::regnamespace, t.relname)) + 1),
        k.oid IS NOT NULL,
        concat(CASE WHEN k.oid IS NOT NULL THEN format('ALTER TABLE %s ADD %s USING INDEX %I;', table_name, CASE k.contype WHEN 'p' THEN 'PRIMARY KEY' ELSE 'UNIQUE' END, c.relname) END,
            CASE WHEN i.indisclustered THEN format('ALTER TABLE %s CLUSTER ON %I;', table_name, c.relname) END,
            CASE WHEN i.indisreplident THEN format('ALTER TABLE %s REPLICA IDENTITY USING INDEX %I;', table_name, c.relname) END,
            format('COMMENT ON INDEX %s.%I IS ', t.relnamespace::regnamespace, c.relname) || quote_literal(obj_description(c.oid, 'pg_class')) || ';',
            format('COMMENT ON CONSTRAINT %I ON %s IS ', c.relname, table_name) || quote_literal(obj_description(k.oid, 'pg_constraint')) || ';')
    FROM pg_index i
    JOIN pg_class t ON t.oid = i.indrelid
    JOIN pg_class c ON c.oid = i.indexrelid
    LEFT JOIN pg_constraint k ON k.conrelid = t.oid AND k.conindid = c.oid AND k.contype IN ('p', 'u'),
    LATERAL (SELECT CASE WHEN i.indisunique THEN 'CREATE UNIQUE INDEX' ELSE 'CREATE INDEX' END, format('%s.%I', t.relnamespace::regnamespace, t.relname)) names(command, table_name)
    WHERE t.oid = table_oid AND t.relkind = 'r' AND pg_has_role(t.relowner, 'USAGE') AND has_schema_privilege(t.relnamespace, 'CREATE')
        -- A build needs temporary files, and event triggers would observe the DDL.
        AND current_setting('temp_file_limit') = '-1' AND NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtenabled IN ('R', 'A'))
        -- The lock would also block the readers of a parent, which need not be empty.
        AND (allows_dependents AND t.relispartition OR NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = t.oid)) AND NOT t.relhassubclass
        AND i.indisvalid AND i.indimmediate AND NOT i.indisexclusion
        -- From version 17, a build calls functions with another search_path.
        AND NOT pgfanout.has_user_dependency('pg_class'::regclass, c.oid)
        -- The definition omits the remaining properties.
        AND c.reltablespace = 0
        AND NOT EXISTS (SELECT FROM pg_attribute a WHERE a.attrelid = c.oid AND (a.attstattarget >= 0
            OR a.attname <> (SELECT attname FROM pg_attribute WHERE attrelid = t.oid AND attnum = i.indkey[a.attnum - 1])))
        AND NOT EXISTS (SELECT FROM (VALUES ('pg_class'::regclass, c.oid), ('pg_constraint', k.oid)) object(class, id)
            WHERE EXISTS (SELECT FROM pg_depend WHERE classid = class AND objid = id AND deptype IN ('e', 'x') OFFSET 0)
                OR EXISTS (SELECT FROM pg_depend WHERE refclassid = class AND refobjid = id AND deptype <> 'i'
                    AND NOT (allows_dependents AND classid IN ('pg_constraint'::regclass, 'pg_rewrite'::regclass)) OFFSET 0))
        -- A definition can name an operator class or a collation only in a schema that the role may use.
        AND NOT EXISTS (SELECT FROM (SELECT opcnamespace FROM pg_opclass WHERE oid = ANY (i.indclass)
                UNION ALL SELECT collnamespace FROM pg_collation WHERE oid = ANY (i.indcollation)) used(namespace)
            WHERE NOT has_schema_privilege(namespace, 'USAGE'))
    ORDER BY c.oid;
END $$;

-- Inserts into an empty table without its indexes, and then builds them, which costs a quarter as much.
CREATE OR REPLACE FUNCTION pgfanout.insert_and_rebuild(table_oid regclass, insert_statement text) RETURNS void LANGUAGE plpgsql
SET default_tablespace = '' SET enable_seqscan = on SET maintenance_work_mem = '256MB' SET max_parallel_maintenance_workers = 7 AS $$
DECLARE
    writer_lock_timeout constant text := current_setting('lock_timeout');
    script text := '';
    selected record;
BEGIN
    IF EXISTS (SELECT FROM pgfanout.list_rebuildable_indexes(table_oid, false)) THEN
        BEGIN
            -- A short wait lets a polling reader finish. A longer reader keeps its lock, and the table its indexes.
            SET LOCAL lock_timeout = '100ms';
            EXECUTE format('LOCK TABLE ONLY %s IN ACCESS EXCLUSIVE MODE', table_oid);
            PERFORM set_config('lock_timeout', writer_lock_timeout, true);
            FOR selected IN SELECT * FROM pgfanout.list_rebuildable_indexes(table_oid, false) WITH ORDINALITY LOOP
                script := script || format('%s %I ON %s %s;', selected.create_command, selected.index_name, table_oid, selected.definition) || selected.completion;
                IF NOT selected.is_constraint THEN
                    EXECUTE format('DROP INDEX %s', selected.index_oid::regclass);
                ELSE
                    EXECUTE format('ALTER TABLE %s DROP CONSTRAINT %I', table_oid, selected.index_name);
                END IF;
            END LOOP;
        EXCEPTION WHEN lock_not_available OR deadlock_detected OR query_canceled THEN -- the applier cancels a wait for a blocked reader
            script := '';
        END;
    END IF;
    PERFORM pgfanout.execute_bulk(insert_statement);
    EXECUTE script;
END $$;

-- The name of another subscription that writes the table, a partition of it, or a table of which it is a partition.
CREATE OR REPLACE FUNCTION pgfanout.find_other_writer(own_id bigint, checked_oid oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT min(s.name) FROM (SELECT id, name FROM pgfanout.subscriptions WHERE id <> own_id AND NOT is_dropped OFFSET 0) s
    WHERE EXISTS (SELECT FROM (SELECT table_oid FROM pgfanout.replicated_tables WHERE subscription_id = s.id OFFSET 0) r
        WHERE r.table_oid = checked_oid OR r.table_oid IN (SELECT pg_partition_ancestors(checked_oid))
            OR checked_oid IN (SELECT pg_partition_ancestors(r.table_oid)))
$$;

-- Statistics are optional, and a type's comparison can refuse stored values, as that of vectors of two sizes does.
CREATE OR REPLACE FUNCTION pgfanout.analyze_table(table_oid regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('ANALYZE (SKIP_LOCKED) %s', table_oid);
EXCEPTION WHEN data_exception OR syntax_error_or_access_rule_violation THEN
    RAISE LOG 'pgfanout cannot analyze table %: %', table_oid, SQLERRM;
END $$;

-- Raises the error that target.ConvertRaisedFailure converts to a failure.
DROP FUNCTION IF EXISTS pgfanout.raise_failure(text, text, text, text);
CREATE OR REPLACE FUNCTION pgfanout.raise_failure(code text, schema_name text, table_name text, cause text, repair_sql text DEFAULT '') RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RAISE EXCEPTION USING ERRCODE = 'PF001', CONSTRAINT = code, SCHEMA = schema_name, TABLE = table_name, MESSAGE = cause, HINT = repair_sql;
END $$;

-- Runs a statement that deletes rows by their ctids, inserts their replacements, and returns the number of rows that it
-- has not deleted. It misses a row that another transaction updates, so it is then undone, and repeated once
-- lock_statement has locked the rows. After that, only a trigger can keep one.
CREATE OR REPLACE FUNCTION pgfanout.replace_rows(statement text, lock_statement text, has_triggers boolean) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    missed_count bigint;
BEGIN
    BEGIN
        EXECUTE statement INTO missed_count;
        IF missed_count = 0 THEN RETURN; END IF;
        RAISE serialization_failure;
    EXCEPTION WHEN serialization_failure OR unique_violation OR exclusion_violation THEN
        PERFORM pgfanout.deallocate_replaced_statements();
        EXECUTE lock_statement;
        RESET ROLE;
    END;
    EXECUTE statement INTO missed_count;
    IF missed_count > 0 AND NOT has_triggers THEN
        RAISE serialization_failure USING MESSAGE = format('another transaction has written the published columns of %s rows', missed_count);
    END IF;
END $$;

-- Locks those of the tables exclusively that the role owns. It waits long only for the first. If another is not
-- available, it releases all and starts with that one.
CREATE OR REPLACE FUNCTION pgfanout.lock_tables(tables regclass[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    writer_lock_timeout constant text := current_setting('lock_timeout');
    requested regclass;
BEGIN
    tables := ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (tables) AND pg_has_role(relowner, 'USAGE') ORDER BY array_position(tables, oid::regclass));
    WHILE cardinality(tables) > 1 LOOP
        BEGIN
            FOREACH requested IN ARRAY tables LOOP
                EXECUTE format('LOCK TABLE %s', requested);
                SET LOCAL lock_timeout = '100ms';
            END LOOP;
            PERFORM set_config('lock_timeout', writer_lock_timeout, true);
            RETURN;
        EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
            IF requested = tables[1] AND SQLSTATE = '55P03' THEN RAISE; END IF; -- the caller's lock_timeout
            tables := requested || array_remove(tables, requested);
        END;
    END LOOP;
END $$;

-- Runs refusal in place of statements that the table rejects.
CREATE OR REPLACE FUNCTION pgfanout.change_key(statements text[], refusal text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pgfanout.execute_bulk(statement) FROM unnest(statements) statement;
EXCEPTION WHEN integrity_constraint_violation OR data_exception OR generated_always OR undefined_function THEN
    PERFORM pgfanout.deallocate_replaced_statements();
    EXECUTE refusal;
END $$;

-- Returns false and undoes an UPDATE that violates a unique or exclusion constraint.
CREATE OR REPLACE FUNCTION pgfanout.try_update(statement text) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pgfanout.execute_bulk(statement);
    RETURN true;
EXCEPTION WHEN unique_violation OR exclusion_violation THEN
    PERFORM pgfanout.deallocate_replaced_statements();
    RETURN false;
END $$;

-- Revokes what default privileges have granted on a new table.
CREATE OR REPLACE FUNCTION pgfanout.revoke_grants(table_name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    role_oid oid;
BEGIN
    FOR role_oid IN SELECT DISTINCT grantee FROM pg_class, aclexplode(relacl) WHERE oid = table_name::regclass AND grantee <> relowner LOOP
        EXECUTE format('REVOKE ALL ON %s FROM %s', table_name, coalesce(nullif(role_oid, 0)::regrole::text, 'PUBLIC'));
    END LOOP;
END $$;

-- Creates a table that only its owner can use: row security without a policy also applies to pg_read_all_data. A
-- publication can exclude only an unlogged table, which a crash empties, so the table is logged unless one would contain it.
CREATE OR REPLACE FUNCTION pgfanout.create_staging_table(table_name text, definition text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('CREATE %s TABLE %s %s', CASE WHEN pgfanout.is_staging_published() THEN 'UNLOGGED' END, table_name, definition);
    -- The lock of autovacuum would prevent a swap. A later publication would refuse a DELETE without a replica identity.
    EXECUTE format('ALTER TABLE %s ENABLE ROW LEVEL SECURITY, REPLICA IDENTITY FULL, SET (autovacuum_enabled = false)', table_name);
    PERFORM pgfanout.revoke_grants(table_name);
END $$;

CREATE OR REPLACE FUNCTION pgfanout.is_staging_published() RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT EXISTS (SELECT FROM pg_publication WHERE puballtables) OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnnspid = 'pgfanout'::regnamespace)
$$;

-- Tells the client that a long statement has advanced. client_min_messages does not suppress the level INFO, and the server does not log it by default.
CREATE OR REPLACE FUNCTION pgfanout.report_progress() RETURNS boolean LANGUAGE plpgsql COST 1 AS $$
BEGIN
    RAISE INFO 'pgfanout progress';
    RETURN true;
END $$;

-- The index only speeds up changes, and a type or a value may not permit it.
CREATE OR REPLACE FUNCTION pgfanout.create_lookup_index(staging_name name, column_list text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('CREATE INDEX IF NOT EXISTS %I ON pgfanout.%I (%s)', staging_name || '_lookup', staging_name, column_list);
EXCEPTION WHEN undefined_object OR undefined_function OR program_limit_exceeded OR configuration_limit_exceeded OR data_exception THEN
    RAISE LOG 'pgfanout cannot index table %: %', staging_name, SQLERRM;
END $$;
