-- ATTACH PARTITION does not block readers. One that plans before its commit and takes its snapshot afterwards
-- would see the transaction without the new partition's rows, so this takes the lock of CREATE TABLE ... PARTITION OF.
-- A transaction that is in doubt would block readers and the stream with it, and is prepared again at its verdict.
CREATE OR REPLACE FUNCTION pgfanout.lock_partition_parent(parent regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF pg_catalog.current_setting('pgfanout.is_in_doubt', true) IS DISTINCT FROM 'on' THEN
        EXECUTE pg_catalog.format('LOCK ONLY %s', parent);
    END IF;
END $$;
