-- These functions write and read pgfanout.saved_rows.
--
-- Only a table's owner may plan and execute a statement on that table, and only the applier's role may write pgfanout.saved_rows.
-- The owner therefore runs the statement to its end in the cursor pgfanout_saved_rows. Fetching the stored result calls no function.

-- Moves the rows of that cursor, which are texts of rows of saved_table or NULL, to pgfanout.saved_rows.
-- They have the columns of column_table, if that is not NULL.
CREATE OR REPLACE FUNCTION pgfanout.save_cursor_rows(own_id bigint, saved_table regclass, cause text, column_table regclass DEFAULT NULL) RETURNS void LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    INSERT INTO pgfanout.saved_rows (subscription, table_name, cause, column_names, row_text)
    SELECT (SELECT name FROM pgfanout.subscriptions WHERE id = own_id), (SELECT saved_table::text), save_cursor_rows.cause,
        ARRAY(SELECT attname::text FROM pg_attribute WHERE attrelid = coalesce(column_table, saved_table) AND attnum > 0 AND NOT attisdropped ORDER BY attnum), fetched
    FROM pgfanout.fetch_rows('pgfanout_saved_rows', NULL::text) fetched WHERE fetched IS NOT NULL;
    -- Row security without a policy also applies to pg_read_all_data. It fails the pg_dump of that role, as that of saved_table does.
    IF FOUND AND (SELECT relrowsecurity FROM pg_class WHERE oid = saved_table) AND NOT (SELECT relrowsecurity FROM pg_class WHERE oid = 'pgfanout.saved_rows'::regclass) THEN
        ALTER TABLE pgfanout.saved_rows ENABLE ROW LEVEL SECURITY;
    END IF;
END $$;

-- Returns a saved row with the columns of row_type, which is a NULL of any composite type. It matches columns by name, and yields NULL for the others.
CREATE OR REPLACE FUNCTION pgfanout.parse_saved_row(column_names text[], row_text text, row_type anyelement, OUT parsed anyelement) LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET array_nulls = on SET IntervalStyle = postgres SET lc_monetary = 'C' SET xmloption = content AS $$
DECLARE
    -- The output of a record quotes each field that has a comma or a parenthesis, and doubles the quotes within it.
    fields constant text[] := ARRAY(SELECT field[1] FROM regexp_matches(substr(row_text, 2) COLLATE "C", '((?:"[^"]*")+|[^",)]*)[,)]', 'g') field);
    literal constant text := (SELECT '(' || string_agg(coalesce(fields[array_position(column_names, attname::text COLLATE "default")], ''), ',' ORDER BY attnum) || ')'
        FROM pg_attribute WHERE attrelid = (SELECT typrelid FROM pg_type WHERE oid = pg_typeof(row_type)) AND attnum > 0 AND NOT attisdropped);
BEGIN
    EXECUTE format('SELECT (parsed).* FROM (SELECT %L::%s OFFSET 0) input (parsed)', literal, pg_typeof(row_type)) INTO parsed;
END $$;

-- Counts the saved rows of a subscription, in a sample if the table is large. Returns NULL while the table is locked.
CREATE OR REPLACE FUNCTION pgfanout.estimate_saved_row_count(own_id bigint) RETURNS bigint LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp SET lock_timeout = '1ms' SET jit = off AS $$
DECLARE
    max_scanned_size constant float8 := 16 << 20;
    fraction float8;
BEGIN
    fraction := max_scanned_size / greatest(pg_relation_size('pgfanout.saved_rows'), max_scanned_size);
    RETURN (SELECT count(*) / fraction FROM pgfanout.saved_rows TABLESAMPLE SYSTEM (100 * fraction) REPEATABLE (0)
        WHERE subscription = (SELECT name FROM pgfanout.subscriptions WHERE id = own_id));
EXCEPTION WHEN lock_not_available OR insufficient_privilege THEN
    RETURN NULL;
END $$;
