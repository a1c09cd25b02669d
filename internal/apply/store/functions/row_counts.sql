-- A rewrite erases every trace that a preceding TRUNCATE has left in the catalogs. These functions find that TRUNCATE by the
-- number of rows, which only it and a DELETE can lower.

-- A time that changes when the statistics lose deletes, as in a crash or a failover. It is NULL if they count none.
CREATE OR REPLACE FUNCTION pgfanout.get_statistics_reset_time() RETURNS timestamptz LANGUAGE sql STABLE AS $$
    SELECT greatest(pg_stat_get_bgwriter_stat_reset_time(), pg_stat_get_db_stat_reset_time(oid)) FROM pg_database
    WHERE datname = current_database() AND current_setting('track_counts')::boolean
$$;

-- The number of rows that a query of a leaf returns, or NULL if that cannot be read at once.
CREATE OR REPLACE FUNCTION pgfanout.count_rows(leaf regclass, query text, OUT row_count bigint) LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
BEGIN
    row_count := pgfanout.query_as_owner(leaf, format('SELECT pg_catalog.count(*) FROM (%s) counted', query));
    RAISE EXCEPTION 'release the lock on the table';
EXCEPTION WHEN raise_exception OR lock_not_available OR syntax_error_or_access_rule_violation OR invalid_schema_name THEN
END $$;

-- The number of rows in the first and the last blocks of a leaf, or NULL as for count_rows.
CREATE OR REPLACE FUNCTION pgfanout.count_sampled_rows(leaf regclass, OUT row_count bigint) LANGUAGE plpgsql SET lock_timeout = '1ms' SET enable_seqscan = off AS $$
BEGIN
    row_count := pgfanout.count_rows(leaf, format('SELECT FROM ONLY %1$s WHERE ctid < ''(32,0)'' UNION ALL SELECT FROM ONLY %1$s WHERE ctid > ''(%2$s,0)''',
        leaf, greatest(pg_relation_size(leaf) / current_setting('block_size')::int - 32, 32)));
    RAISE EXCEPTION 'release the lock on the table';
EXCEPTION WHEN raise_exception OR lock_not_available THEN
END $$;

-- The number of the counted rows that later deletes cannot have removed.
CREATE OR REPLACE FUNCTION pgfanout.count_expected_rows(counted pgfanout.row_counts) RETURNS bigint LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN counted.reset_time = pgfanout.get_statistics_reset_time() AND pg_stat_get_tuples_deleted(counted.leaf_oid) >= counted.delete_count
        THEN greatest(counted.row_count + counted.delete_count - pg_stat_get_tuples_deleted(counted.leaf_oid), 0) ELSE 0 END
$$;

-- Counts the rows of some leaves. A record stays until it is too high or far too low, so that few checks write one.
CREATE OR REPLACE FUNCTION pgfanout.record_row_counts(id bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    leaf record;
    earlier_delete_count bigint;
    sampled_count bigint;
    expected_count bigint;
BEGIN
    IF pgfanout.get_statistics_reset_time() IS NULL THEN RETURN; END IF;
    FOR leaf IN WITH leaves AS (SELECT leaf_oid, file_node, c AS counted FROM pgfanout.table_files LEFT JOIN pgfanout.row_counts c USING (subscription_id, leaf_oid)
            WHERE subscription_id = id AND has_rows AND NOT is_truncated)
        (SELECT * FROM leaves WHERE counted IS NULL ORDER BY random() LIMIT 16) UNION ALL (SELECT * FROM leaves WHERE (counted).leaf_oid IS NOT NULL ORDER BY random() LIMIT 2)
    LOOP
        earlier_delete_count := pg_stat_get_tuples_deleted(leaf.leaf_oid);
        expected_count := pgfanout.count_expected_rows(leaf.counted);
        sampled_count := pgfanout.count_sampled_rows(leaf.leaf_oid);
        -- The query may have read the file of a later TRUNCATE.
        IF (leaf.counted IS NULL AND sampled_count IS NOT NULL OR sampled_count NOT BETWEEN expected_count AND 2 * expected_count) AND leaf.file_node = pg_relation_filenode(leaf.leaf_oid) THEN
            DELETE FROM pgfanout.row_counts WHERE (subscription_id, leaf_oid) = (id, leaf.leaf_oid);
            INSERT INTO pgfanout.row_counts VALUES (id, leaf.leaf_oid, sampled_count, earlier_delete_count, pgfanout.get_statistics_reset_time()) ON CONFLICT DO NOTHING;
        END IF;
    END LOOP;
END $$;

-- Whether a leaf has lost its counted rows without a DELETE, or NULL if it cannot be read at once. A session reports its deletes up to
-- a minute late, so that is assumed only if half of the number is missing, and no row is as old as the record.
CREATE OR REPLACE FUNCTION pgfanout.lacks_counted_rows(stored pgfanout.table_files) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    min_count bigint;
    record_xid xid;
BEGIN
    SELECT (pgfanout.count_expected_rows(c) + 1) / 2, xmin INTO min_count, record_xid FROM pgfanout.row_counts c
    WHERE (subscription_id, leaf_oid) = (stored.subscription_id, stored.leaf_oid);
    IF coalesce(min_count, 0) = 0 THEN RETURN false; END IF;
    RETURN CASE pgfanout.count_rows(stored.leaf_oid, format('SELECT FROM ONLY %s LIMIT %s', stored.leaf_oid::regclass, min_count)) < min_count
        WHEN true THEN NOT pgfanout.has_earlier_rows(stored.table_oid, stored.leaf_oid, record_xid) WHEN false THEN false END;
END $$;
