-- A barrier proves that every snapshot of this database sees all transactions before it, also on a standby that is not connected.
--
-- It inserts a row, and freezes that with VACUUM. VACUUM does so only if no snapshot of the primary precedes the row. A standby replays
-- the freezing only after its own earlier snapshots have ended, or it cancels them. store.ListBarrierStatements has the steps.

-- Waits until the transactions that have a snapshot or an XID at the call have ended, or until the deadline.
CREATE OR REPLACE FUNCTION pgfanout.await_snapshots(deadline timestamptz) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    reader_pids integer[];
    readers text[];
BEGIN
    PERFORM pg_stat_clear_snapshot();
    -- Autovacuum has no user.
    reader_pids := ARRAY(SELECT pid FROM pg_stat_activity
        WHERE (backend_xmin IS NOT NULL OR backend_xid IS NOT NULL) AND datname = current_database() AND usesysid IS NOT NULL AND pid <> pg_backend_pid());
    readers := ARRAY(SELECT virtualxid FROM pg_locks WHERE pid = ANY (reader_pids) AND virtualxid = virtualtransaction);
    WHILE EXISTS (SELECT FROM pg_locks WHERE virtualxid = ANY (readers) AND virtualxid = virtualtransaction) LOOP
        IF clock_timestamp() >= deadline THEN RETURN false; END IF;
        PERFORM pg_sleep(0.005);
    END LOOP;
    RETURN true;
END $$;

-- Whether VACUUM has frozen the row of the latest barrier.
CREATE OR REPLACE FUNCTION pgfanout.is_barrier_passed() RETURNS boolean LANGUAGE sql AS $$
    SELECT coalesce(bool_and(age(b.xmin) > age(relfrozenxid)), false) FROM pgfanout.snapshot_barrier b JOIN pg_class c ON c.oid = b.tableoid
$$;
