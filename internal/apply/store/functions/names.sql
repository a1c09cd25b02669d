-- These functions keep the owner of a schema from redirecting the names in the applier's statements; see target/names.go.
-- A description is "CATALOG_OID OBJECT_OID", and for a schema also its name in hexadecimal and the xmin of its row.

-- Returns NULL if the schema's owner has the applier's privileges.
CREATE OR REPLACE FUNCTION pgfanout.describe_untrusted_schema(schema_oid oid) RETURNS text LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (SELECT concat_ws(' ', tableoid, oid, encode(convert_to(nspname, getdatabaseencoding()), 'hex'), xmin) FROM pg_namespace
        WHERE oid = schema_oid AND NOT pg_has_role(CASE nspowner WHEN 'pg_database_owner'::regrole
            THEN (SELECT datdba FROM pg_database WHERE datname = current_database()) ELSE nspowner END, current_user, 'USAGE'));
END $$;

-- Fails like a guard unless the object exists, and a schema has its name, also in the cache that resolves names. Unless the schema is locked, its
-- row must be the described version or this transaction's own, because it could otherwise have had another name for a moment.
CREATE OR REPLACE FUNCTION pgfanout.require_name(description text, is_locked boolean) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    fields constant text[] := string_to_array(description, ' ');
    own_xid constant bigint := pg_current_xact_id_if_assigned()::text;
    is_unchanged boolean;
BEGIN
    IF fields[3] IS NULL THEN
        is_unchanged := pg_describe_object(fields[1]::oid, fields[2]::oid, 0) IS NOT NULL;
    ELSE
        SELECT encode(convert_to(nspname, getdatabaseencoding()), 'hex') = fields[3] AND to_regnamespace(quote_ident(nspname)) = oid AND CASE
                WHEN is_locked OR xmin::text = fields[4] THEN true
                WHEN (xmin::text::bigint - own_xid) & 4294967295 < 2147483648
                    THEN pg_xact_status((own_xid + ((xmin::text::bigint - own_xid) & 4294967295))::text::xid8) = 'in progress' END
            INTO is_unchanged FROM pg_namespace WHERE oid = fields[2]::oid;
    END IF;
    IF is_unchanged IS NOT TRUE THEN
        RAISE EXCEPTION 'the object with OID % in % has just been dropped or altered on the subscriber', fields[2], fields[1]::oid::regclass USING ERRCODE = 'PF002';
    END IF;
    RAISE EXCEPTION 'release the locks on the catalogs';
EXCEPTION WHEN raise_exception THEN
    RETURN true;
END $$;

-- The server evaluates the constraint when it analyzes a statement that has a literal of type name_guard[].
DO $$ BEGIN
    CREATE DOMAIN pgfanout.name_guard AS text CHECK (pgfanout.require_name(VALUE, false));
EXCEPTION WHEN duplicate_object THEN
END $$;

-- Until the transaction ends, no other one can drop the table or what it depends on, or rename the described schemas. pg_get_object_address keeps
-- a lock, for which ALTER SCHEMA RENAME waits from PostgreSQL's releases of November 2026. Earlier ones wait only for the row lock, which needs
-- a superuser. Neither lock conflicts with GRANT or with itself.
CREATE OR REPLACE FUNCTION pgfanout.lock_names(table_oid oid, descriptions text[]) RETURNS void LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    schema_oids constant oid[] := ARRAY(SELECT split_part(description, ' ', 2)::oid FROM unnest(descriptions) description WHERE split_part(description, ' ', 3) <> '');
    table_descriptions constant text[] := descriptions || concat_ws(' ', 'pg_class'::regclass::oid, table_oid);
    server_version constant int := current_setting('server_version_num');
BEGIN
    IF current_setting('is_superuser')::boolean AND server_version <@ '{[150000,150020), [160000,160016), [170000,170012), [180000,180007)}'::int4multirange THEN
        PERFORM FROM pg_namespace WHERE oid = ANY (schema_oids) FOR KEY SHARE;
    END IF;
    PERFORM pgfanout.require_name(unnest(table_descriptions), true);
    IF EXISTS (SELECT FROM unnest(schema_oids) schema_oid, pg_get_object_address('schema', parse_ident(schema_oid::regnamespace::text), '{}') WHERE objid <> schema_oid) THEN
        RAISE EXCEPTION 'a schema of table % has just been renamed on the subscriber', table_oid::regclass USING ERRCODE = 'PF002';
    END IF;
    EXECUTE format('LOCK TABLE ONLY %s IN ACCESS SHARE MODE', table_oid::regclass);
    PERFORM pgfanout.require_name(unnest(table_descriptions), true);
END $$;

-- Executes a statement after lock_names. If has_result, the statement returns one bigint.
CREATE OR REPLACE FUNCTION pgfanout.execute_with_locked_names(table_oid oid, descriptions text[], statement text, has_result boolean, OUT result bigint) LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pgfanout.lock_names(table_oid, descriptions);
    IF has_result THEN
        EXECUTE statement INTO result;
    ELSE
        EXECUTE statement;
    END IF;
END $$;
