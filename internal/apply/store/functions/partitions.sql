-- ATTACH PARTITION does not block readers. One that plans before its commit and takes its snapshot afterwards
-- would see the transaction without the new partition's rows, so this takes the lock of CREATE TABLE ... PARTITION OF.
-- It cannot wait for a prepared transaction, whose verdict is later in the stream.
CREATE OR REPLACE FUNCTION pgfanout.lock_partition_parent(parent regclass) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM pg_catalog.pg_locks WHERE locktype = 'relation' AND relation = parent AND pid IS NULL
        AND database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database());
    IF NOT FOUND THEN
        EXECUTE pg_catalog.format('LOCK ONLY %s', parent);
    END IF;
END $$;
