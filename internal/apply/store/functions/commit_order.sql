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

-- The batch's lock is also free before the batch starts and after it fails, so only its row ends the
-- wait. After a failure the applier terminates the waiting backends. The wait for job_key, which
-- comes first, only determines when the backend wakes.
CREATE OR REPLACE FUNCTION pgfanout.await_commit(lock_key bigint, id bigint, expected_sequence bigint, job_key bigint, poll_microseconds bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    distance bigint := 0;
    is_released boolean := pg_catalog.pg_advisory_lock_shared(job_key) IS NOT NULL AND pg_catalog.pg_advisory_unlock_shared(job_key);
    deadline timestamptz := pg_catalog.clock_timestamp() + poll_microseconds * interval '1 microsecond';
BEGIN
    -- It polls the row, because a backend that polls a lock often makes the lock's holder sleep on the lock table.
    LOOP
        PERFORM FROM pgfanout.positions WHERE subscription_id = id AND sequence = expected_sequence;
        IF FOUND THEN RETURN; END IF;
        EXIT WHEN pg_catalog.clock_timestamp() >= deadline;
    END LOOP;
    FOR attempt IN 1..30000 LOOP
        is_released := pgfanout.await_lock(lock_key - distance, 0);
        PERFORM FROM pgfanout.positions WHERE subscription_id = id AND sequence = expected_sequence;
        IF FOUND THEN RETURN; END IF;
        -- Until the batch starts, wait for the nearest earlier one that runs, or else poll. After a second,
        -- search all batches that can be unfinished, so that a slow one does not exhaust the attempts.
        distance := 0;
        WHILE pg_catalog.pg_try_advisory_lock_shared(lock_key - distance) AND pg_catalog.pg_advisory_unlock_shared(lock_key - distance) LOOP
            distance := distance + 1;
            IF distance >= least(CASE WHEN attempt > 1000 THEN 1024 ELSE 16 END, expected_sequence) THEN
                distance := 0;
                IF attempt > 10 THEN PERFORM pg_catalog.pg_sleep(0.001); END IF;
                EXIT;
            END IF;
        END LOOP;
    END LOOP;
    RAISE EXCEPTION 'batch % did not commit', expected_sequence USING ERRCODE = 'query_canceled';
END $$;

-- While no connection is preparing the transaction, its own lock is held exactly if it is prepared.
CREATE OR REPLACE FUNCTION pgfanout.await_prepare(preparing_key bigint, prepare_key bigint, poll_microseconds bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    is_prepared boolean;
BEGIN
    FOR attempt IN 1..30000 LOOP
        is_prepared := pgfanout.await_lock(preparing_key, poll_microseconds) AND pg_catalog.pg_advisory_lock_shared(preparing_key) IS NOT NULL
            AND NOT (pg_catalog.pg_try_advisory_lock_shared(prepare_key) AND pg_catalog.pg_advisory_unlock_shared(prepare_key));
        IF pg_catalog.pg_advisory_unlock_shared(preparing_key) AND is_prepared THEN RETURN; END IF;
        IF attempt > 100 THEN PERFORM pg_catalog.pg_sleep(0.001); END IF;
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
