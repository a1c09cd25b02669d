-- Waking a sleeping backend delays both the lock's holder and the waiter, so a wait polls at first.
CREATE OR REPLACE FUNCTION pgfanout.await_lock(lock_key bigint, poll_microseconds bigint) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    deadline timestamptz := pg_catalog.clock_timestamp() + poll_microseconds * interval '1 microsecond';
BEGIN
    WHILE NOT pg_catalog.pg_try_advisory_lock_shared(lock_key) LOOP
        EXIT WHEN pg_catalog.clock_timestamp() >= deadline AND pg_catalog.pg_advisory_lock_shared(lock_key) IS NOT NULL;
        -- The pause leaves the lock table free for the holder.
        FOR step IN 1..300 LOOP END LOOP;
    END LOOP;
    RETURN pg_catalog.pg_advisory_unlock_shared(lock_key);
END $$;

-- A wait is as long as the transaction that it awaits. Only without track_activities can the applier not tell it from
-- work, and so would not end it if that transaction's connection has failed.
CREATE OR REPLACE FUNCTION pgfanout.get_max_attempt_count() RETURNS integer LANGUAGE sql STABLE AS $$
    SELECT CASE WHEN pg_catalog.current_setting('track_activities') = 'on' THEN 2147483647 ELSE 300000 END
$$;

-- The batch's lock is also free before the batch starts and after it fails, so only its row ends the
-- wait. After a failure the applier terminates the waiting backends.
CREATE OR REPLACE FUNCTION pgfanout.await_commit(lock_key bigint, id bigint, expected_sequence bigint, poll_microseconds bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    distance bigint;
    max_distance bigint;
    idle_count integer;
    is_released boolean;
    deadline timestamptz;
BEGIN
    -- It polls the row, because a backend that polls a lock often makes the lock's holder sleep on the lock table.
    WHILE poll_microseconds > 0 LOOP
        PERFORM FROM pgfanout.positions WHERE subscription_id = id AND sequence = expected_sequence;
        IF FOUND THEN RETURN; END IF;
        deadline := coalesce(deadline, pg_catalog.clock_timestamp() + poll_microseconds * interval '1 microsecond');
        EXIT WHEN pg_catalog.clock_timestamp() >= deadline;
    END LOOP;
    distance := 0;
    max_distance := least(128, expected_sequence); -- covers all batches that can be unfinished
    idle_count := 0;
    FOR attempt IN 1..pgfanout.get_max_attempt_count() LOOP
        is_released := pg_catalog.pg_advisory_lock_shared(lock_key - distance) IS NOT NULL AND pg_catalog.pg_advisory_unlock_shared(lock_key - distance);
        PERFORM FROM pgfanout.positions WHERE subscription_id = id AND sequence = expected_sequence;
        IF FOUND THEN RETURN; END IF;
        -- Until the batch starts, wait for the nearest earlier one that runs. A timer replaces the wake-ups by
        -- distant batches, but only for a second, so that a slow one does not exhaust the attempts.
        distance := 0;
        WHILE distance < max_distance AND pg_catalog.pg_try_advisory_lock_shared(lock_key - distance)
            AND pg_catalog.pg_advisory_unlock_shared(lock_key - distance) LOOP
            distance := distance + 1;
        END LOOP;
        -- No batch runs for a moment between two batches of one connection.
        idle_count := CASE WHEN distance = max_distance THEN idle_count + 1 ELSE 0 END;
        IF idle_count > 0 OR distance > 6 AND attempt <= 1000 THEN
            IF idle_count NOT BETWEEN 1 AND 5 THEN PERFORM pg_catalog.pg_sleep(0.001); END IF;
            distance := 0;
        END IF;
    END LOOP;
    RAISE EXCEPTION 'batch % did not commit', expected_sequence USING ERRCODE = 'query_canceled';
END $$;

-- This is await_commit for a transaction that is then prepared. Its verdict needs a record, which could not pass a
-- VACUUM FULL of pgfanout.positions that waits for the transaction.
CREATE OR REPLACE FUNCTION pgfanout.await_commit_unlocked(lock_key bigint, id bigint, expected_sequence bigint, poll_microseconds bigint)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pgfanout.await_commit(lock_key, id, expected_sequence, poll_microseconds);
    RAISE EXCEPTION 'release the lock on pgfanout.positions';
EXCEPTION WHEN raise_exception THEN
END $$;

-- While no connection is preparing the transaction, its own lock is held exactly if it is prepared.
CREATE OR REPLACE FUNCTION pgfanout.await_prepare(preparing_key bigint, prepare_key bigint, poll_microseconds bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    is_prepared boolean;
    deadline timestamptz;
BEGIN
    FOR attempt IN 1..pgfanout.get_max_attempt_count() LOOP
        is_prepared := pgfanout.await_lock(preparing_key, poll_microseconds) AND pg_catalog.pg_advisory_lock_shared(preparing_key) IS NOT NULL
            AND NOT (pg_catalog.pg_try_advisory_lock_shared(prepare_key) AND pg_catalog.pg_advisory_unlock_shared(prepare_key));
        IF pg_catalog.pg_advisory_unlock_shared(preparing_key) AND is_prepared THEN RETURN; END IF;
        -- The transaction has yet to start, and the shortest sleep is longer than all of it.
        deadline := coalesce(deadline, pg_catalog.clock_timestamp() + greatest(poll_microseconds, 500) * interval '1 microsecond');
        IF pg_catalog.clock_timestamp() < deadline THEN
            FOR step IN 1..5000 LOOP END LOOP;
        ELSE
            PERFORM pg_catalog.pg_sleep(0.001);
        END IF;
    END LOOP;
    RAISE EXCEPTION 'a transaction was not prepared' USING ERRCODE = 'query_canceled';
END $$;

-- The marker is visible shortly before the GID and its slot are free, so only the lock ends the wait.
CREATE OR REPLACE FUNCTION pgfanout.await_verdict(lock_key bigint, id bigint, lsn bigint, expected_count bigint, poll_microseconds bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    deadline timestamptz := pg_catalog.clock_timestamp() + poll_microseconds * interval '1 microsecond';
    poll_count integer := 0;
BEGIN
    LOOP
        PERFORM FROM pgfanout.markers WHERE subscription_id = id AND prepare_lsn = lsn;
        EXIT WHEN (FOUND OR poll_count % 8 = 0) AND pg_catalog.pg_try_advisory_xact_lock_shared(lock_key)
            OR pg_catalog.clock_timestamp() >= deadline AND pg_catalog.pg_advisory_xact_lock_shared(lock_key) IS NOT NULL;
        poll_count := poll_count + 1;
    END LOOP;
    IF NOT FOUND THEN
        PERFORM FROM pgfanout.markers WHERE subscription_id = id AND prepare_lsn = lsn;
    END IF;
    IF FOUND <> (expected_count = 1) THEN
        RAISE EXCEPTION 'the transaction prepared at % ended with the wrong outcome', '0/0'::pg_lsn + lsn
            USING ERRCODE = 'query_canceled';
    END IF;
END $$;
