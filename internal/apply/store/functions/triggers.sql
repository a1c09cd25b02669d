-- It is volatile, so that it sees the DDL for whose lock the calling statement has waited. events has bits of tgtype.
CREATE OR REPLACE FUNCTION pgfanout.require_no_triggers(table_oid regclass, events integer) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM pg_catalog.pg_trigger WHERE tgrelid = table_oid AND tgenabled IN ('R', 'A') AND tgtype::integer & events <> 0;
    IF FOUND THEN
        RAISE EXCEPTION 'a trigger on % has just been enabled', table_oid USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
    RETURN true;
END $$;

-- The planner evaluates an immutable function, and DDL on a table discards the plans of its statements. So a
-- prepared statement runs this once after each DDL, and for no row.
CREATE OR REPLACE FUNCTION pgfanout.require_no_triggers_in_plan(table_oid regclass, events integer) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN pgfanout.require_no_triggers(table_oid, events);
END $$;
