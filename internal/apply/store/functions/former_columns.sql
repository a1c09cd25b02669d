-- Lets other columns take the former names of a retired one. An object refers to a column by its number, so it
-- would go on reading the retired column.
CREATE OR REPLACE FUNCTION pgfanout.release_column_names(owner_oid oid, column_number integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    column_name constant name := (SELECT attname FROM pg_attribute WHERE attrelid = owner_oid AND attnum = column_number);
BEGIN
    IF EXISTS (
        WITH RECURSIVE tree (member) AS (SELECT owner_oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = member)
        SELECT FROM tree JOIN pg_attribute ON attrelid = member AND attname = column_name
        JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = member AND refobjsubid = attnum
        WHERE deptype = 'n' AND classid <> 'pg_constraint'::regclass
    ) THEN
        RAISE dependent_objects_still_exist USING MESSAGE = format('the publisher has replaced column %I by another, and objects would go on reading the old one', column_name);
    END IF;
    UPDATE pgfanout.former_columns SET name = NULL WHERE table_oid = owner_oid AND attnum = column_number;
END $$;
