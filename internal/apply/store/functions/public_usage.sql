-- All roles need USAGE on this schema to call get_applied_lsn and wait_for_lsn. A role that can name its executor can alter it,
-- so the executors must first have a schema of their own.

CREATE OR REPLACE FUNCTION pgfanout.get_executor_schema() RETURNS name LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT coalesce((SELECT nspname FROM pg_namespace WHERE nspname = 'pgfanout_executors'
        AND nspowner = (SELECT nspowner FROM pg_namespace WHERE nspname = 'pgfanout')), 'pgfanout')
$$;

-- Returns the statements that grant_public_usage has yet to run.
CREATE OR REPLACE FUNCTION pgfanout.format_public_usage() RETURNS text LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
    SELECT concat_ws(';',
        (SELECT format('CREATE SCHEMA pgfanout_executors AUTHORIZATION %s', own.nspowner::regrole) WHERE executors.oid IS NULL),
        -- The roles of other appliers also create executors.
        (SELECT string_agg(format('GRANT ALL ON SCHEMA pgfanout_executors TO %s WITH GRANT OPTION', grantee::regrole), ';') FROM aclexplode(own.nspacl)
            WHERE privilege_type = 'CREATE' AND is_grantable AND grantee <> own.nspowner AND has_schema_privilege(grantee, executors.oid, 'CREATE WITH GRANT OPTION') IS NOT TRUE),
        (SELECT string_agg(format('DROP FUNCTION %s', oid::regprocedure), ';') FROM pg_proc WHERE proname LIKE 'execute\_as\_owner\_%' AND pronamespace = own.oid),
        -- A privilege on a table or sequence, as from ALTER DEFAULT PRIVILEGES, has had no effect unless its role has USAGE of its own.
        (SELECT string_agg(DISTINCT format('REVOKE ALL ON %s FROM %s CASCADE', c.oid::regclass, coalesce(nullif(granted.grantee, 0)::regrole::text, 'PUBLIC')), ';')
            FROM pg_depend JOIN pg_class c ON c.oid = objid, aclexplode(relacl) granted
            WHERE refclassid = 'pg_namespace'::regclass AND refobjid = own.oid AND classid = 'pg_class'::regclass
                AND granted.grantee <> relowner AND grantor = relowner AND pg_has_role(relowner, 'USAGE') AND CASE WHEN granted.grantee = 0 THEN true ELSE NOT EXISTS (
                SELECT FROM (SELECT grantee FROM aclexplode(own.nspacl) WHERE privilege_type = 'USAGE' AND grantee <> 0
                    UNION SELECT unnest(ARRAY[own.nspowner, 'pg_read_all_data'::regrole, 'pg_write_all_data'::regrole])) users
                WHERE pg_has_role(granted.grantee, users.grantee, 'USAGE')) END),
        (SELECT 'GRANT USAGE ON SCHEMA pgfanout TO PUBLIC' WHERE NOT has_schema_privilege('public', own.oid, 'USAGE')),
        (SELECT string_agg(format('GRANT EXECUTE ON ROUTINE %s TO PUBLIC', oid::regprocedure), ';') FROM pg_proc WHERE proname IN ('get_applied_lsn', 'wait_for_lsn', 'fetch_arrays')
            AND pronamespace = own.oid AND pg_has_role(proowner, 'USAGE') AND NOT has_function_privilege('public', oid, 'EXECUTE')))
    FROM pg_namespace own LEFT JOIN pg_namespace executors ON executors.nspname = 'pgfanout_executors'
    WHERE own.nspname = 'pgfanout' AND pg_has_role(own.nspowner, 'USAGE')
        AND coalesce(executors.nspowner = own.nspowner, has_database_privilege(current_database(), 'CREATE'))
$$;

-- Does nothing unless the role has the privileges of the schema's owner, and can use or create the executors' schema.
CREATE OR REPLACE FUNCTION pgfanout.grant_public_usage() RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET lock_timeout = '1s' AS $$
BEGIN
    IF pgfanout.format_public_usage() <> '' THEN
        PERFORM pg_advisory_xact_lock('pgfanout'::regnamespace::int, 0); -- see provide_executor
        EXECUTE coalesce(pgfanout.format_public_usage(), '');
        -- Default privileges apply to schemas too.
        EXECUTE (SELECT coalesce(string_agg(DISTINCT format('REVOKE ALL ON SCHEMA pgfanout_executors FROM %s CASCADE', coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC')), ';'), '')
            FROM pg_namespace, aclexplode(nspacl) WHERE nspname = 'pgfanout_executors' AND grantee <> nspowner AND NOT is_grantable);
    END IF;
EXCEPTION WHEN lock_not_available THEN
    -- The next session tries again.
END $$;

-- Reverts grant_public_usage before the store is dropped.
CREATE OR REPLACE FUNCTION pgfanout.revoke_public_usage() RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF pgfanout.get_executor_schema() = 'pgfanout_executors' AND pg_has_role((SELECT nspowner FROM pg_namespace WHERE nspname = 'pgfanout'), 'USAGE') THEN
        EXECUTE (SELECT coalesce(string_agg(format('DROP FUNCTION %s', oid::regprocedure), ';'), '') FROM pg_proc
            WHERE proname LIKE 'execute\_as\_owner\_%' AND pronamespace = 'pgfanout_executors'::regnamespace);
        REVOKE USAGE ON SCHEMA pgfanout FROM PUBLIC;
        BEGIN
            DROP SCHEMA pgfanout_executors;
        EXCEPTION WHEN dependent_objects_still_exist THEN
        END;
    END IF;
END $$;
