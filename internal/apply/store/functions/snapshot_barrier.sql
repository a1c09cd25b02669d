-- A barrier proves that every snapshot of this database sees all transactions before it, also on a standby that is not connected.
--
-- It inserts a row, and freezes that with VACUUM. VACUUM does so only if no snapshot of the primary precedes the row. A standby replays
-- the freezing only after its own earlier snapshots have ended, or it cancels them. store.ListBarrierStatements has the steps.

-- Waits until VACUUM can freeze the row of the latest barrier, or until the deadline. The xmin of a new snapshot can precede that row too,
-- while a transaction of any database does.
CREATE OR REPLACE FUNCTION pgfanout.await_snapshots(deadline timestamptz) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    barrier_age constant integer := (SELECT min(age(xmin)) FROM pgfanout.snapshot_barrier);
BEGIN
    LOOP
        PERFORM pg_stat_clear_snapshot();
        -- VACUUM ignores the snapshots of other VACUUM commands.
        EXIT WHEN NOT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND pid <> pg_backend_pid()
                AND greatest(age(backend_xmin), age(backend_xid)) >= barrier_age AND pid NOT IN (SELECT pid FROM pg_stat_progress_vacuum))
            AND NOT EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database() AND age(transaction) >= barrier_age);
        IF clock_timestamp() >= deadline THEN RETURN false; END IF;
        PERFORM pg_sleep(0.005);
    END LOOP;
    RETURN true;
END $$;

-- Waits until the xmin of each connected standby with hot_standby_feedback follows the row of the latest barrier, or until the deadline. A standby
-- reports it once in wal_receiver_status_interval. A WAL sender has it unless there is a slot.
CREATE OR REPLACE FUNCTION pgfanout.wait_for_feedback(deadline timestamptz) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    barrier_age constant integer := (SELECT min(age(xmin)) FROM pgfanout.snapshot_barrier);
BEGIN
    WHILE clock_timestamp() < deadline AND EXISTS (SELECT FROM pg_stat_replication WHERE age(backend_xmin) >= barrier_age
        UNION ALL SELECT FROM pg_replication_slots WHERE active AND age(xmin) >= barrier_age)
    LOOP
        PERFORM pg_sleep(0.02), pg_stat_clear_snapshot();
    END LOOP;
END $$;

-- Whether VACUUM has frozen the row of the latest barrier.
CREATE OR REPLACE FUNCTION pgfanout.is_barrier_passed() RETURNS boolean LANGUAGE sql AS $$
    SELECT coalesce(bool_and(age(b.xmin) > age(relfrozenxid)), false) FROM pgfanout.snapshot_barrier b JOIN pg_class c ON c.oid = b.tableoid
$$;
