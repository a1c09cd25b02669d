-- Returns the present attnum of each element of column_names, or NULL unless the table has exactly those columns first, in that order.
-- A restore can move the inherited columns of an inheritance child, so only its parents verify their order.
-- The function reads the catalog, and is declared IMMUTABLE so that a generated column can store its result at the time of an INSERT.
CREATE FUNCTION pgfanout.find_attnums(table_oid oid, column_names name[]) RETURNS smallint[] LANGUAGE sql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
    SELECT array_agg(attnum ORDER BY recorded_attnum) FILTER (WHERE recorded_attnum IS NOT NULL)
    FROM (SELECT attnum, attname, attinhcount = 0 OR (SELECT relispartition FROM pg_class WHERE oid = table_oid)
            FROM pg_attribute WHERE attrelid = table_oid AND attnum > 0 AND NOT attisdropped) present (attnum, attname, keeps_order)
        FULL JOIN unnest(column_names) WITH ORDINALITY recorded (recorded_name, recorded_attnum) ON attname = recorded_name
    HAVING count(recorded_name) = count(recorded_name) FILTER (WHERE attnum IS NOT NULL)
        AND array_agg(attnum ORDER BY attnum) FILTER (WHERE keeps_order)
            IS NOT DISTINCT FROM array_agg(attnum ORDER BY recorded_attnum, attnum) FILTER (WHERE keeps_order)
$$;

-- The names for the OIDs and attnums in the other tables of this schema. A dump omits the values of a generated column, so a restore
-- computes restored_attnums when it loads the row, before anything can rename a column. The highest id counts.
-- See pgfanout.rebind_restored_columns.
CREATE TABLE pgfanout.column_names (
    id               bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    table_oid        regclass NOT NULL,
    recorded_oid     oid NOT NULL,
    names            name[] NOT NULL, -- by the attnums of recorded_oid; NULL for a dropped column
    restored_attnums smallint[] GENERATED ALWAYS AS (pgfanout.find_attnums(table_oid, names)) STORED
);
CREATE INDEX ON pgfanout.column_names (table_oid);
