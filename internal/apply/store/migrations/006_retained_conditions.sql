-- Earlier releases did not update a condition when one of its columns or enum labels was renamed. Nothing has recorded the
-- rename of a label. A condition that may be outdated therefore protects all rows.
UPDATE pgfanout.retained_rows r SET condition = 'true' WHERE EXISTS (
    SELECT FROM pg_catalog.pg_attribute WHERE attrelid = r.table_oid
        AND pg_catalog.strpos(condition, '"' || pg_catalog.replace(attname, '"', '""') || '"') > 0
        AND ((SELECT typcategory = 'E' FROM pg_catalog.pg_type WHERE oid = atttypid)
            OR EXISTS (SELECT FROM pgfanout.former_columns f WHERE f.table_oid = attrelid AND name = attname)));
