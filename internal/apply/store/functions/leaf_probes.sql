-- These functions examine one leaf: an ordinary table or a leaf partition. They neither wait for a lock nor keep one.

-- The condition sqlconn.IsHypertableSQL.
CREATE OR REPLACE FUNCTION pgfanout.is_hypertable(leaf oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF NOT EXISTS (SELECT FROM pg_catalog.pg_extension WHERE extname = 'timescaledb') THEN RETURN false; END IF;
    RETURN EXISTS (SELECT FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
        JOIN _timescaledb_catalog.hypertable ON (schema_name, table_name) = (nspname, relname) WHERE c.oid = leaf);
END $$;

-- Whether the leaf's file has a block, or NULL if it is locked. Even an uncommitted row needs a block. A hypertable
-- always counts as filled: its rows are in chunks, and a TRUNCATE replaces its own empty file too.
CREATE OR REPLACE FUNCTION pgfanout.has_blocks(leaf oid) RETURNS boolean LANGUAGE plpgsql SET lock_timeout = '1ms' AS $$
BEGIN
    RETURN pg_catalog.pg_relation_size(leaf) > 0 OR pgfanout.is_hypertable(leaf);
EXCEPTION WHEN lock_not_available THEN
    RETURN NULL;
END $$;

-- Whether the table has a row, or NULL if it cannot be read at once. Of a large table it reads the first and last
-- blocks and a sample of the others, and then relies on the statistics.
CREATE OR REPLACE FUNCTION pgfanout.probe_rows(leaf regclass) RETURNS boolean LANGUAGE plpgsql
SET lock_timeout = '1ms' SET enable_seqscan = off AS $$
DECLARE
    has_rows boolean;
    block_count bigint;
BEGIN
    block_count := pg_relation_size(leaf) / current_setting('block_size')::int;
    IF block_count > 0 THEN
        has_rows := pg_stat_get_live_tuples(leaf) > 0 OR NULL;
        has_rows := coalesce(pgfanout.query_as_owner(leaf, format('SELECT pg_catalog.count(*) WHERE EXISTS (SELECT FROM ONLY %1$s WHERE ctid < ''(8,0)''
                UNION ALL SELECT FROM ONLY %1$s WHERE ctid > ''(%2$s,0)'' UNION ALL SELECT FROM ONLY %1$s TABLESAMPLE SYSTEM (%3$s))',
            leaf, greatest(block_count - 8, 8), least(100, 100 * 256.0 / block_count))) > 0 OR block_count > 256 AND has_rows IS TRUE, has_rows);
    ELSIF block_count = 0 THEN
        has_rows := false;
    END IF;
    RAISE EXCEPTION 'release the lock on the table';
EXCEPTION WHEN raise_exception OR lock_not_available OR syntax_error_or_access_rule_violation OR invalid_schema_name OR feature_not_supported THEN
    RETURN has_rows;
END $$;

-- A text that changes whenever ALTER TABLE gives the table a new file.
CREATE OR REPLACE FUNCTION pgfanout.describe_layout(leaf oid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT ROW(relam, reltablespace, relpersistence, (SELECT sum(xmin::text::int8) FROM pg_attribute WHERE attrelid = leaf AND attnum > 0))::text
    FROM pg_class WHERE oid = leaf
$$;

-- Whether a leaf provably has a row whose xmin has an age above min_age, or NULL if it is locked. It reads the first rows and the last
-- blocks. The age of a frozen row can have wrapped around.
DROP FUNCTION IF EXISTS pgfanout.has_earlier_rows(regclass, regclass);
CREATE OR REPLACE FUNCTION pgfanout.has_older_rows(root regclass, leaf regclass, min_age integer) RETURNS boolean LANGUAGE plpgsql
SET lock_timeout = '1ms' SET enable_seqscan = off AS $$
DECLARE
    condition constant text := format('pg_catalog.age(xmin) NOT BETWEEN -100000000 AND %s', min_age);
    block_count bigint;
    is_found boolean;
BEGIN
    block_count := pg_relation_size(leaf) / current_setting('block_size')::int;
    IF block_count = 0 OR min_age IS NULL THEN RETURN false; END IF;
    BEGIN -- this cheaper query nearly always suffices
        is_found := pgfanout.query_as_owner(leaf, format('SELECT pg_catalog.count(*) WHERE EXISTS (SELECT FROM ONLY %s WHERE ctid < ''(8,0)'' AND %s)', leaf, condition)) > 0;
        RAISE EXCEPTION 'release the lock on the table';
    EXCEPTION WHEN raise_exception OR insufficient_privilege THEN
        IF is_found THEN RETURN true; END IF;
    END;
    -- has_partition_rows can read through the root, and is true for every condition if the role may not do that either.
    IF pgfanout.has_partition_rows(root, leaf, 'false') THEN RETURN false; END IF;
    RETURN pgfanout.has_partition_rows(root, leaf, condition, 10000)
        OR pgfanout.has_partition_rows(root, leaf, format('ctid > ''(%s,0)'' AND %s', greatest(block_count - 32, 0), condition));
EXCEPTION
    WHEN lock_not_available THEN RETURN NULL;
    WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR feature_not_supported THEN RETURN false;
END $$;

-- Whether a leaf has the rows that a restore has loaded, which does so in one statement. Unless the leaf still has its first file, a row must
-- be as old as its first index, which a restore creates after the load. Without an index, the TRUNCATE of a parallel restore equals any other.
CREATE OR REPLACE FUNCTION pgfanout.has_restored_rows(root regclass, leaf regclass) RETURNS boolean LANGUAGE sql AS $$
    SELECT pgfanout.has_older_rows(root, leaf, coalesce((SELECT age(xmin) - 1 FROM pg_attribute WHERE pg_relation_filenode(leaf) <> leaf AND attnum = 1
        AND attrelid = (SELECT min(indexrelid) FROM pg_index WHERE indrelid = leaf)), -2147483647))
$$;

-- Sets the hint bits of the rows in a range of blocks; see package hint. Of what the owner's code does, only prepared statements remain.
CREATE OR REPLACE FUNCTION pgfanout.read_blocks(leaf regclass, start_block bigint, end_block bigint) RETURNS void LANGUAGE plpgsql
SET lock_timeout = '1ms' SET enable_seqscan = off SET max_parallel_workers_per_gather = 0 AS $$
BEGIN
    SET LOCAL transaction_read_only = on;
    PERFORM pgfanout.query_as_owner(leaf, format('SELECT pg_catalog.count(*) FROM ONLY %s WHERE ctid >= ''(%s,0)'' AND ctid < ''(%s,0)''', leaf, start_block, end_block));
    RAISE EXCEPTION 'release the lock on the table';
EXCEPTION WHEN raise_exception OR lock_not_available OR read_only_sql_transaction OR syntax_error_or_access_rule_violation THEN
END $$;
