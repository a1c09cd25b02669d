-- These functions confine the code of a table's owner to that role; see target/confinement.go.

-- See target/confinementrole.go.
CREATE OR REPLACE FUNCTION pgfanout.is_confinement_role(role_oid oid) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT pg_catalog.starts_with(pg_catalog.pg_get_userbyid(role_oid), 'pgfanout_confined_')
$$;

CREATE OR REPLACE FUNCTION pgfanout.find_confinement_role(table_oid oid) RETURNS oid LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT min(grantee) FROM aclexplode((SELECT relacl FROM pg_class WHERE oid = table_oid)) WHERE grantee <> 0 AND pgfanout.is_confinement_role(grantee));
END $$;

-- Returns a function that executes statements as the role, or NULL. The role cannot name it, and so cannot alter it.
CREATE OR REPLACE FUNCTION pgfanout.provide_executor(owner_oid regrole, may_create boolean, OUT executor_oid oid, OUT executor_name text, OUT executor_version text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    -- REASSIGN OWNED or a restore can give the function another owner, and let other roles call it.
    -- A NULL in either argument fires the deferred triggers. A read-only subtransaction fires the events that triggers have deferred again, and can add none.
    body constant text := format($body$
        DECLARE
            result pg_catalog.int8;
        BEGIN
            IF current_user OPERATOR(pg_catalog.<>) %L OR session_user OPERATOR(pg_catalog.<>) %L THEN
                RAISE EXCEPTION 'the function was created for other roles' USING ERRCODE = 'PF002';
            ELSIF has_result THEN
                EXECUTE statement INTO result;
            ELSIF statement IS NOT NULL THEN
                EXECUTE statement;
            END IF;
            IF statement IS NULL OR has_result IS NULL THEN
                SET CONSTRAINTS ALL IMMEDIATE;
                BEGIN
                    SET LOCAL transaction_read_only = on;
                    SET CONSTRAINTS ALL IMMEDIATE;
                EXCEPTION WHEN read_only_sql_transaction THEN
                    RAISE insufficient_privilege USING MESSAGE = 'a deferred trigger of a table''s owner must not defer further triggers';
                END;
                SET CONSTRAINTS ALL DEFERRED;
            END IF;
            RETURN result;
        END $body$, pg_get_userbyid(owner_oid), session_user);
    -- A policy must not hide rows from the triggers that a confinement role runs in place of a more privileged one.
    row_security constant text := CASE WHEN pgfanout.is_confinement_role(owner_oid) THEN 'off' ELSE 'on' END;
    applier constant name := current_user;
    namespace name;
    previous_role constant text := current_setting('role');
    replication_role constant text := current_setting('session_replication_role');
BEGIN
    FOR iteration IN 1..3 LOOP
        namespace := pgfanout.get_executor_schema();
        SELECT oid, format('%I.%I', namespace, proname), xmin INTO executor_oid, executor_name, executor_version FROM pg_proc
        WHERE proname LIKE 'execute\_as\_owner\_%' AND pronamespace = namespace::regnamespace AND proowner = owner_oid AND prosecdef AND provolatile = 'v'
            AND prosrc = body AND proconfig = ARRAY['row_security=' || row_security] AND has_function_privilege(oid, 'EXECUTE');
        EXIT WHEN FOUND OR NOT may_create;
        -- Two concurrent GRANTs would fail. The second iteration finds the function of the previous lock holder.
        CONTINUE WHEN pg_advisory_xact_lock('pgfanout'::regnamespace::int, 0) IS NOT NULL AND iteration = 1;
        PERFORM pgfanout.raise_failure('subscriber_privilege', '', '', 'the subscriber''s role cannot create the function that executes statements as ' || owner_oid,
            format('GRANT ALL ON SCHEMA %I TO %I WITH GRANT OPTION', namespace, applier)) WHERE NOT has_schema_privilege(namespace, 'CREATE WITH GRANT OPTION');
        executor_name := namespace || '.execute_as_owner_' || replace(gen_random_uuid()::text, '-', '');
        SET LOCAL session_replication_role = replica; -- for event triggers
        IF has_schema_privilege('public', namespace, 'USAGE') THEN -- as after a restore of only the schema pgfanout
            EXECUTE format('REVOKE USAGE ON SCHEMA %I FROM PUBLIC', namespace);
        END IF;
        EXECUTE format('GRANT %6$s ON SCHEMA %8$I TO %1$s; SET LOCAL ROLE %1$s;
            CREATE FUNCTION %2$s(statement text, has_result boolean) RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER SET row_security = %7$s AS %3$L;
            REVOKE ALL ON FUNCTION %2$s FROM PUBLIC; GRANT EXECUTE ON FUNCTION %2$s TO %4$I; SET LOCAL ROLE %5$L;
            REVOKE %6$s ON SCHEMA %8$I FROM %1$s', owner_oid, executor_name, body, applier, previous_role,
            CASE WHEN has_schema_privilege(owner_oid, namespace, 'USAGE') THEN 'CREATE' ELSE 'USAGE, CREATE' END, row_security, namespace);
        PERFORM set_config('session_replication_role', replication_role, true);
    END LOOP;
END $$;

-- Drops the executors of the roles that own nothing else in the database, since they would prevent DROP ROLE.
-- A confinement role owns nothing else, and is dropped with the schema.
CREATE OR REPLACE FUNCTION pgfanout.drop_unused_executors() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '100ms' AS $$
DECLARE
    executor regprocedure;
BEGIN
    FOR executor IN WITH executors AS MATERIALIZED (SELECT oid, proowner FROM pg_proc WHERE proname LIKE 'execute\_as\_owner\_%' 
            AND pronamespace IN ('pgfanout'::regnamespace, to_regnamespace('pgfanout_executors')))
        -- pg_shdepend omits the predefined roles.
        SELECT oid FROM executors WHERE proowner >= 16384 AND NOT pgfanout.is_confinement_role(proowner) AND NOT EXISTS (SELECT FROM pg_shdepend WHERE refclassid = 'pg_authid'::regclass AND refobjid = proowner
            AND deptype = 'o' AND dbid = (SELECT oid FROM pg_database WHERE datname = current_database())
            AND (classid <> 'pg_proc'::regclass OR objid NOT IN (SELECT oid FROM executors)) OFFSET 0)
    LOOP
        EXIT WHEN NOT pg_try_advisory_xact_lock('pgfanout'::regnamespace::int, 0);
        SET LOCAL synchronous_commit = off;
        EXECUTE format('DROP FUNCTION %s', executor);
    END LOOP;
EXCEPTION WHEN syntax_error_or_access_rule_violation OR lock_not_available OR dependent_objects_still_exist THEN
    -- It belongs to another applier's role, or that applier has just dropped it.
END $$;

-- Removes the privileges and executors of the confinement roles, and each such role that no other database uses. Only a superuser can.
CREATE OR REPLACE FUNCTION pgfanout.drop_confinement_roles() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    dropped regrole;
BEGIN
    FOR dropped IN SELECT DISTINCT proowner FROM pg_proc WHERE pronamespace IN ('pgfanout'::regnamespace, pgfanout.get_executor_schema()::regnamespace) AND pgfanout.is_confinement_role(proowner)
        AND current_setting('is_superuser')::boolean
    LOOP
        EXECUTE format('DROP OWNED BY %s', dropped);
        BEGIN
            EXECUTE format('DROP ROLE %s', dropped);
        EXCEPTION WHEN dependent_objects_still_exist THEN
        END;
    END LOOP;
END $$;

-- Gives the transaction the search_path of any other session of the role, on which the subscriber's own functions can depend.
CREATE OR REPLACE FUNCTION pgfanout.set_user_search_path() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    RETURN pg_catalog.set_config('search_path',
        pg_catalog.concat(pg_catalog.rtrim(pg_catalog.concat('pg_catalog, ', pg_catalog.set_config('search_path', NULL, true)), ', '), ', pg_temp'), true);
END $$;

-- Restores the settings of target/textsettings.go after the subscriber's code.
CREATE OR REPLACE FUNCTION pgfanout.restore_text_settings() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    RETURN pg_catalog.concat(pg_catalog.set_config('array_nulls', 'on', false), pg_catalog.set_config('bytea_output', 'hex', false),
        pg_catalog.set_config('DateStyle', 'ISO', false), pg_catalog.set_config('extra_float_digits', '3', false), pg_catalog.set_config('IntervalStyle', 'postgres', false),
        pg_catalog.set_config('lc_monetary', 'C', false), pg_catalog.set_config('xmloption', 'content', false));
END $$;

-- The counterpart of an executor for a table whose owner has the applier's privileges.
CREATE OR REPLACE FUNCTION pgfanout.execute_with_user_search_path(statement text, has_result boolean, OUT result bigint) LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM pgfanout.set_user_search_path();
    IF has_result THEN
        EXECUTE statement INTO result;
    ELSE
        EXECUTE statement;
    END IF;
END $$;

-- Returns the only row of a cursor. It runs as the role of an executor; see target/fetchedarrays.go.
CREATE OR REPLACE FUNCTION pgfanout.fetch_arrays(source pg_catalog.refcursor) RETURNS record LANGUAGE plpgsql AS $$
DECLARE
    arrays record;
BEGIN
    FETCH source INTO arrays;
    RETURN arrays;
END $$;

-- Fails if the executor has been altered. Returns the settings on which the meaning of the applier's statements depends.
DROP FUNCTION IF EXISTS pgfanout.enter_executor(oid, xid);
CREATE OR REPLACE FUNCTION pgfanout.enter_executor(executor_oid oid, executor_version xid, has_code boolean) RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
    settings constant text[] := ARRAY[current_setting('search_path'), current_setting('client_encoding'), current_setting('DateStyle'),
        current_setting('session_replication_role')];
BEGIN
    PERFORM FROM pg_proc WHERE oid = executor_oid AND xmin = executor_version;
    IF NOT FOUND THEN
        RAISE EXCEPTION 'function % has just been altered', executor_oid::regproc USING ERRCODE = 'PF002';
    END IF;
    RAISE EXCEPTION 'release the lock on the catalog';
EXCEPTION WHEN raise_exception THEN
    IF has_code THEN
        RETURN settings || pgfanout.set_user_search_path();
    END IF;
    RETURN settings;
END $$;

-- The check of enter_executor for a prepared statement that calls the executor at once. The planner evaluates it, and any later change
-- of the executor discards that plan before the backend can see the new definition. enter_executor is volatile, and so takes a new snapshot.
CREATE OR REPLACE FUNCTION pgfanout.require_executor(executor_oid oid, executor_version xid) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN pgfanout.enter_executor(executor_oid, executor_version, false) IS NOT NULL;
END $$;

-- Restores the settings, and fails if the owner's code has left anything else that would run as the applier's role. SET LOCAL
-- can hide the value of a session, so it also restores those that seem unchanged. The first statement must not depend on search_path.
CREATE OR REPLACE FUNCTION pgfanout.leave_executor(settings text[], result bigint) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    ignored pg_catalog.text := pg_catalog.set_config('search_path', settings[1], false);
BEGIN
    ignored := set_config('client_encoding', settings[2], false) || set_config('DateStyle', settings[3], false)
        || set_config('standard_conforming_strings', 'on', false) || set_config('row_security', 'off', false) || set_config('array_nulls', 'on', false)
        || set_config('IntervalStyle', 'postgres', false) || set_config('extra_float_digits', '3', false)
        || set_config('default_transaction_isolation', 'read committed', false);
    IF settings[5] IS NOT NULL THEN -- the executor has run a trigger or a default
        ignored := pgfanout.restore_text_settings();
    END IF;
    IF current_setting('session_replication_role') <> settings[4] THEN
        ignored := set_config('session_replication_role', settings[4], false);
    END IF;
    PERFORM FROM pg_cursor() WHERE is_holdable UNION ALL SELECT FROM pg_prepared_statement() WHERE from_sql AND name ~ '^(\d|stmtcache_)';
    IF FOUND THEN
        RAISE insufficient_privilege USING MESSAGE = 'code of a table''s owner has declared a cursor WITH HOLD, or replaced a prepared statement of the applier';
    END IF;
    RETURN result;
END $$;

-- Returns the statement that fires the deferred triggers on the tables of one role and of its groups that all_owner_oids
-- lacks, or, for NULL, of all roles that have the applier's privileges. From version 18, the server itself runs a deferred trigger as the role that caused it.
DROP FUNCTION IF EXISTS pgfanout.format_trigger_firing(oid);
CREATE OR REPLACE FUNCTION pgfanout.format_trigger_firing(owner_oid oid, all_owner_oids oid[]) RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    statement text;
BEGIN
    IF current_setting('server_version_num')::int >= 180000 THEN
        RETURN '';
    END IF;
    statement := (SELECT coalesce('SET CONSTRAINTS ' || string_agg(name, ', ') || ' IMMEDIATE', '') FROM (
        SELECT (SELECT format('%s.%I', connamespace::regnamespace, conname) FROM pg_constraint WHERE oid = tgconstraint
            AND has_schema_privilege(coalesce(owner_oid, quote_ident(current_user)::regrole), connamespace, 'USAGE'))
        FROM pg_trigger, LATERAL (SELECT relowner FROM pg_class WHERE oid = tgrelid OFFSET 0) owner
        WHERE tgconstraint > 0 AND tgdeferrable AND tgenabled IN ('R', 'A')
        GROUP BY 1 HAVING bool_and(coalesce(pg_has_role(owner_oid, relowner, 'USAGE') AND (relowner = owner_oid OR relowner <> ALL (all_owner_oids)), pg_has_role(relowner, current_user, 'USAGE')))) constraints(name));
    RAISE EXCEPTION 'release the locks on the catalogs';
EXCEPTION WHEN raise_exception THEN
    RETURN statement;
END $$;

-- Fails if the transaction has written a table whose deferred triggers would fire as the last of owner_oids, because they
-- belong to none of them. The counters can include the connection's previous transactions, which a replay excludes.
CREATE OR REPLACE FUNCTION pgfanout.require_known_trigger_owners(owner_oids oid[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF current_setting('server_version_num')::int >= 180000 THEN
        RETURN;
    END IF;
    PERFORM pgfanout.raise_failure('subscriber_privilege', (SELECT nspname FROM pg_namespace WHERE oid = relnamespace), relname,
        format('before PostgreSQL 18, its deferred trigger %I would run as the unrelated role %s; give it the owner of the table whose trigger writes it',
            tgname, owner_oids[cardinality(owner_oids)]::regrole))
    FROM pg_trigger, LATERAL (SELECT relname, relnamespace, relowner FROM pg_class WHERE oid = tgrelid OFFSET 0) written
    WHERE tgconstraint > 0 AND tgdeferrable AND tgenabled IN ('R', 'A') AND NOT pg_has_role(relowner, current_user, 'USAGE')
        AND NOT EXISTS (SELECT FROM unnest(owner_oids) owner_oid WHERE pg_has_role(owner_oid, relowner, 'USAGE'))
        AND (pg_stat_get_xact_tuples_inserted(tgrelid) + pg_stat_get_xact_tuples_updated(tgrelid) + pg_stat_get_xact_tuples_deleted(tgrelid) > 0
            OR NOT current_setting('track_counts')::boolean);
    RAISE EXCEPTION 'release the locks on the catalogs';
EXCEPTION WHEN raise_exception THEN
END $$;

-- Fails like a guard if a TRUNCATE of the table would fire a trigger of a less privileged role.
CREATE OR REPLACE FUNCTION pgfanout.require_no_truncate_trigger(truncated oid) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (truncated || ARRAY(SELECT relid::oid FROM pg_partition_tree(truncated))) AND tgtype & 32 <> 0
            AND tgenabled IN ('R', 'A') AND NOT pg_has_role((SELECT relowner FROM pg_class WHERE oid = tgrelid), current_user, 'USAGE')) THEN
        RAISE EXCEPTION 'table % has just got a TRUNCATE trigger on the subscriber', truncated::regclass USING ERRCODE = 'PF002';
    END IF;
    RAISE EXCEPTION 'release the locks on the catalogs';
EXCEPTION WHEN raise_exception THEN
END $$;

