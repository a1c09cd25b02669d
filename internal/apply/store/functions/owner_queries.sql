-- Whether planning a query of a table can call a user-defined function that is not written in C.
CREATE OR REPLACE FUNCTION pgfanout.has_planned_code(queried regclass) RETURNS boolean LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    WITH RECURSIVE tree (member) AS (SELECT queried::oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = member)
    SELECT EXISTS (SELECT FROM tree, LATERAL (SELECT 'pg_class'::regclass::oid, indexrelid FROM pg_index WHERE indrelid = member
        UNION ALL SELECT tableoid, oid FROM pg_statistic_ext WHERE stxrelid = member UNION ALL SELECT tableoid, oid FROM pg_constraint WHERE conrelid = member AND contype = 'c'
        UNION ALL SELECT 'pg_class'::regclass, partrelid FROM pg_partitioned_table WHERE partrelid = member AND partexprs IS NOT NULL OFFSET 0) objects (class, id)
        WHERE EXISTS (SELECT FROM pg_depend WHERE classid = class AND objid = id AND CASE refclassid
            WHEN 'pg_type'::regclass THEN (SELECT typtype NOT IN ('b', 'e') FROM pg_type WHERE oid = (SELECT coalesce(nullif(typelem, 0), oid) FROM pg_type WHERE oid = refobjid))
            WHEN 'pg_proc'::regclass THEN (SELECT prolang NOT IN (12, 13) FROM pg_proc WHERE oid = refobjid)
            WHEN 'pg_operator'::regclass THEN (SELECT prolang NOT IN (12, 13) FROM pg_proc WHERE oid = (SELECT oprcode FROM pg_operator WHERE oid = refobjid)) END))
$$;

-- Runs a query that returns one bigint as the role, which needs no privilege: it reads a view of the applier's role. The view and the
-- function are rolled back. They are not temporary, because the transaction may be prepared.
CREATE OR REPLACE FUNCTION pgfanout.query_through_view(reader regrole, query text, OUT result bigint) LANGUAGE plpgsql AS $$
DECLARE
    name constant text := 'pgfanout.read_' || replace(gen_random_uuid()::text, '-', '');
BEGIN
    PERFORM set_config('session_replication_role', 'replica', true) WHERE has_parameter_privilege('session_replication_role', 'SET'); -- for event triggers
    IF NOT current_setting('is_superuser')::boolean THEN
        PERFORM pg_advisory_xact_lock('pgfanout'::regnamespace::int, 0); -- see provide_executor
        EXECUTE format('GRANT CREATE ON SCHEMA pgfanout TO %s', reader);
    END IF;
    EXECUTE format('CREATE VIEW %1$s AS %2$s; GRANT SELECT ON %1$s TO %3$s; CREATE FUNCTION %1$s() RETURNS bigint SECURITY DEFINER RETURN (TABLE %1$s);
        GRANT EXECUTE ON FUNCTION %1$s() TO PUBLIC; ALTER FUNCTION %1$s() OWNER TO %3$s', name, query, reader);
    EXECUTE (SELECT format('SELECT pgfanout.leave_executor(pgfanout.enter_executor(%L, %L, true), %s())', oid, xmin, name) FROM pg_proc WHERE oid = name::regproc) INTO result;
    RAISE SQLSTATE 'PF101' USING MESSAGE = 'drop the view and the function';
EXCEPTION WHEN SQLSTATE 'PF101' THEN
END $$;

-- Must follow an error of an executor that a handler catches, because no rollback removes the statements that the owner's code has
-- prepared under the applier's names. The applier's next use of such a name fails.
CREATE OR REPLACE FUNCTION pgfanout.deallocate_replaced_statements() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    EXECUTE (SELECT coalesce(string_agg(format('DEALLOCATE %I', name), ';'), '') FROM pg_prepared_statement() WHERE from_sql AND name ~ '^(\d|stmtcache_)');
END $$;

-- Runs a query of a table that returns one bigint. Planning it can call functions of the owner of the table or of a descendant.
-- The result is NULL if such an owner is less privileged, and the applier's role can become neither it nor a role that confines it.
CREATE OR REPLACE FUNCTION pgfanout.query_as_owner(table_oid oid, query text, OUT result bigint) LANGUAGE plpgsql AS $$
DECLARE
    -- The table's own owner comes first.
    owner_oids constant oid[] := ARRAY(WITH RECURSIVE tree (member) AS (SELECT table_oid UNION SELECT unnest(ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = member)) FROM tree)
        SELECT relowner FROM tree, LATERAL (SELECT relowner FROM pg_class WHERE oid = member OFFSET 0) c WHERE NOT pg_has_role(relowner, current_user, 'USAGE'));
    schema_description constant text := pgfanout.describe_untrusted_schema((SELECT relnamespace FROM pg_class WHERE oid = table_oid));
    descriptions constant text[] := ARRAY[schema_description, concat_ws(' ', 'pg_class'::regclass::oid, table_oid)];
    executor record;
BEGIN
    IF owner_oids = '{}' AND (schema_description IS NOT NULL OR pg_describe_object('pg_class'::regclass, table_oid, 0) IS NULL) THEN -- see target/names.go
        IF starts_with(query, 'SELECT ') THEN
            query := format('SELECT (%s) WHERE %L::pgfanout.name_guard[] IS NOT NULL', query, array_remove(descriptions, NULL));
        ELSE
            PERFORM pgfanout.lock_names(table_oid, array_remove(descriptions, NULL));
        END IF;
    END IF;
    IF owner_oids = '{}' AND pgfanout.has_planned_code(table_oid) THEN
        result := pgfanout.execute_with_user_search_path(query, true);
        RETURN;
    ELSIF owner_oids = '{}' THEN
        EXECUTE query INTO result;
        RETURN;
    END IF;
    BEGIN
        executor := pgfanout.provide_executor(coalesce(pgfanout.find_confinement_role(table_oid), owner_oids[1]), false);
        IF executor.executor_oid IS NOT NULL THEN
            BEGIN
                EXECUTE format('SELECT pgfanout.leave_executor(pgfanout.enter_executor(%L, %L, true), %s(%L, true))',
                    executor.executor_oid, executor.executor_version, executor.executor_name, 'SET LOCAL row_security = off; ' || query) INTO result;
                RETURN;
            EXCEPTION WHEN insufficient_privilege THEN
                PERFORM pgfanout.deallocate_replaced_statements();
            END;
        END IF;
        result := (SELECT pgfanout.query_through_view(reader, query) FROM (SELECT reader FROM unnest(ARRAY[owner_oids[1], pgfanout.find_confinement_role(pg_partition_root(table_oid)),
                to_regrole('pgfanout_confined')::oid]) reader
            WHERE pg_has_role(reader, CASE WHEN current_setting('server_version_num')::int < 160000 THEN 'MEMBER' ELSE 'SET' END) LIMIT 1) readers);
    EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
        PERFORM pgfanout.deallocate_replaced_statements();
        RAISE;
    END;
END $$;

-- Whether a query of a table returns a row. It uses query_as_owner, and keeps no lock.
CREATE OR REPLACE FUNCTION pgfanout.has_matching_rows(queried regclass, query text) RETURNS boolean LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
    result bigint;
BEGIN
    result := pgfanout.query_as_owner(queried, 'SELECT pg_catalog.count(*) WHERE EXISTS (' || query || ')');
    IF result IS NULL THEN
        PERFORM pgfanout.raise_failure('subscriber_privilege', (SELECT nspname FROM pg_namespace WHERE oid = relnamespace), relname,
            'the subscriber''s role cannot confine a query of it, in which a less privileged owner could run a function as that role',
            format(CASE WHEN to_regrole('pgfanout_confined') IS NULL THEN 'CREATE ROLE pgfanout_confined ROLE %I' ELSE 'GRANT pgfanout_confined TO %I' END, current_user))
        FROM pg_class WHERE oid = queried;
    END IF;
    RAISE SQLSTATE 'PF100' USING MESSAGE = 'release the locks';
EXCEPTION WHEN SQLSTATE 'PF100' THEN
    RETURN result <> 0;
END $$;

-- Executes the statement direct, which reads or deletes rows of source, or its equivalent confined if that table has code. The lock
-- excludes new code until the transaction ends.
CREATE OR REPLACE FUNCTION pgfanout.execute_unless_code(source regclass, direct text, confined text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('LOCK TABLE %s IN SHARE UPDATE EXCLUSIVE MODE', source);
    EXECUTE CASE WHEN pgfanout.has_planned_code(source) OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = source AND tgenabled IN ('R', 'A')) THEN confined ELSE direct END;
END $$;

-- Executes a statement during which the confinement role or else the owner of source may insert into destination.
CREATE OR REPLACE FUNCTION pgfanout.execute_transfer(source regclass, destination regclass, statement text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    grantee constant regrole := (SELECT writer FROM pg_class, coalesce(pgfanout.find_confinement_role(oid), relowner) writer
        WHERE oid = source AND NOT has_table_privilege(writer, destination, 'INSERT'));
BEGIN
    EXECUTE CASE WHEN grantee IS NULL THEN statement ELSE format('GRANT INSERT ON %s TO %s; %s; REVOKE INSERT ON %1$s FROM %2$s', destination, grantee, statement) END;
END $$;
