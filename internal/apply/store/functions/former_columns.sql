-- Lists the objects other than constraints and indexes that refer to a column of a table or of its descendants.
CREATE OR REPLACE FUNCTION pgfanout.list_column_readers(owner_oid oid, column_number integer) RETURNS TABLE (class oid, id oid, number integer) LANGUAGE sql AS $$
    WITH RECURSIVE tree (member) AS (SELECT owner_oid UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = member)
    SELECT DISTINCT classid, objid, objsubid FROM tree JOIN pg_attribute ON attrelid = member
    JOIN pg_depend ON refclassid = 'pg_class'::regclass AND refobjid = member AND refobjsubid = attnum
    WHERE attname = (SELECT attname FROM pg_attribute WHERE attrelid = owner_oid AND attnum = column_number)
        AND deptype = 'n' AND classid <> 'pg_constraint'::regclass
$$;

-- Lets other columns take the former names of a retired one. An object refers to a column by its number, so it
-- would go on reading the retired column.
CREATE OR REPLACE FUNCTION pgfanout.release_column_names(owner_oid oid, column_number integer) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    column_name constant name := (SELECT attname FROM pg_attribute WHERE attrelid = owner_oid AND attnum = column_number);
BEGIN
    IF EXISTS (SELECT FROM pgfanout.list_column_readers(owner_oid, column_number)) THEN
        RAISE dependent_objects_still_exist USING MESSAGE = format('the publisher has replaced column %I by another, and objects would go on reading the old one', column_name);
    END IF;
    UPDATE pgfanout.former_columns SET name = NULL WHERE table_oid = owner_oid AND attnum = column_number;
END $$;
