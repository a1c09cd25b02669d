-- pg_write_all_data needs no grant, and some tables of this schema hold SQL that an applier runs. Row security would
-- also exclude that role, but would fail the pg_dump of a role with pg_read_all_data.
CREATE OR REPLACE FUNCTION pgfanout.require_applier_role() RETURNS trigger LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    IF NOT has_parameter_privilege('session_replication_role', 'SET') AND NOT has_table_privilege(TG_RELID, 'TRIGGER') THEN
        RAISE insufficient_privilege USING MESSAGE = format('only pgfanout''s role can write pgfanout.%I', TG_TABLE_NAME);
    END IF;
    RETURN NULL;
END $$;

-- Gives a table that trigger, unless it is locked, as by a prepared transaction.
CREATE OR REPLACE FUNCTION pgfanout.protect_table(unprotected regclass) RETURNS void LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
BEGIN
    EXECUTE format('CREATE OR REPLACE TRIGGER require_applier_role BEFORE INSERT OR UPDATE OR DELETE ON %s EXECUTE FUNCTION pgfanout.require_applier_role()', unprotected);
EXCEPTION WHEN lock_not_available THEN
END $$;

-- Calls protect_table for each table that lacks the trigger. Its own query waits for a catalog that VACUUM FULL locks.
CREATE OR REPLACE FUNCTION pgfanout.protect_tables(names text[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    unprotected regclass;
BEGIN
    FOR unprotected IN SELECT c.oid FROM unnest(names) name JOIN pg_class c ON c.oid = to_regclass(name)
        WHERE pg_has_role(relowner, 'USAGE') AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = 'require_applier_role')
    LOOP
        PERFORM pgfanout.protect_table(unprotected);
    END LOOP;
END $$;
