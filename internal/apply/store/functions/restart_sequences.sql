-- TRUNCATE ... RESTART IDENTITY fails unless the role owns every sequence. Replicated rows use none, so the
-- others are left as they are.
CREATE OR REPLACE FUNCTION pgfanout.restart_sequences(table_oid oid) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    sequence_name regclass;
    sequence_names regclass[];
BEGIN
    BEGIN
        sequence_names := ARRAY(SELECT objid FROM pg_catalog.pg_depend
            WHERE refclassid = 'pg_catalog.pg_class'::regclass AND classid = refclassid AND deptype IN ('a', 'i')
                AND refobjid = ANY (ARRAY(SELECT relid::oid FROM pg_catalog.pg_partition_tree(table_oid)) || table_oid)
                AND (SELECT relkind = 'S' AND pg_catalog.pg_has_role(relowner, 'USAGE') FROM pg_catalog.pg_class WHERE oid = objid));
        RAISE EXCEPTION 'release the locks on the catalogs';
    EXCEPTION WHEN raise_exception THEN
    END;
    FOREACH sequence_name IN ARRAY sequence_names LOOP
        EXECUTE pg_catalog.format('ALTER SEQUENCE %s RESTART', sequence_name);
    END LOOP;
END $$;
