-- Returns the rows of a cursor, which another role may have planned, and closes it. row_type is a NULL of their type.
CREATE OR REPLACE FUNCTION pgfanout.fetch_rows(source refcursor, row_type anyelement) RETURNS SETOF anyelement LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY EXECUTE format('FETCH ALL FROM %I', source);
    CLOSE source;
END $$;
