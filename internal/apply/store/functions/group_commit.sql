-- Ordered group commit. Each commit and verdict has a ticket, its index in the session's commit order. The queue is
-- a set of unlogged sequences, because their values are visible before a commit. Their names start with queue_name:
--   head   the last ticket that is visible
--   tail   the last ticket that may write its commit record
--   0..63  the transaction ID and the backend's PID of each ticket, modulo 64
-- The advisory lock queue_key protects them. The successor of a ticket sleeps on the lock queue_key + ticket.

CREATE OR REPLACE FUNCTION pgfanout.reset_commit_queue(queue_name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    suffix text;
BEGIN
    FOR suffix IN SELECT pg_catalog.generate_series(0, 63)::text UNION ALL VALUES ('head'), ('tail') LOOP
        EXECUTE pg_catalog.format('CREATE UNLOGGED SEQUENCE IF NOT EXISTS %s MINVALUE 0', queue_name || suffix);
        PERFORM pg_catalog.setval(queue_name || suffix, 0);
    END LOOP;
END $$;

CREATE OR REPLACE FUNCTION pgfanout.read_commit_queue(queue_name text, suffix text) RETURNS bigint LANGUAGE sql AS $$
    SELECT pg_catalog.pg_sequence_last_value((queue_name || suffix)::regclass)
$$;

-- A commit timestamp is set after the commit record is inserted, and before it is flushed.
CREATE OR REPLACE FUNCTION pgfanout.has_commit_record(queue_entry bigint) RETURNS boolean LANGUAGE sql AS $$
    SELECT pg_catalog.pg_xact_commit_timestamp((queue_entry >> 31)::text::xid) IS NOT NULL
$$;

CREATE OR REPLACE FUNCTION pgfanout.await_ticket(id bigint, queue_key bigint, ticket bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    queue_name text := 'pgfanout.commit_queue_' || id || '_';
BEGIN
    FOR attempt IN 1..30000 LOOP
        IF pg_catalog.pg_advisory_lock_shared(queue_key + ticket) IS NOT NULL AND pg_catalog.pg_advisory_unlock_shared(queue_key + ticket)
            AND pgfanout.read_commit_queue(queue_name, 'tail') = ticket THEN RETURN; END IF;
        IF attempt > 10 THEN PERFORM pg_catalog.pg_sleep(0.001); END IF;
    END LOOP;
    RAISE EXCEPTION 'ticket % did not enter the commit queue', ticket USING ERRCODE = 'query_canceled';
END $$;

-- Waits for the predecessor's commit record. Unless the predecessor is also visible, the caller's next commit
-- waits for synchronous replication. A rollback has no commit timestamp, so it passes a null transaction_id, and
-- runs alone.
CREATE OR REPLACE FUNCTION pgfanout.enter_commit_queue(id bigint, queue_key bigint, ticket bigint, transaction_id xid)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    queue_name text := 'pgfanout.commit_queue_' || id || '_';
    previous_entry bigint := pgfanout.read_commit_queue(queue_name, ((ticket - 1) % 64)::text);
    can_overlap boolean := transaction_id IS NOT NULL AND previous_entry <> 0;
    attempt_count integer := 0;
    is_done boolean;
BEGIN
    WHILE pgfanout.read_commit_queue(queue_name, 'head') < ticket - 1 LOOP
        EXIT WHEN can_overlap AND pgfanout.has_commit_record(previous_entry);
        attempt_count := attempt_count + 1;
        IF attempt_count > 30000 THEN
            RAISE EXCEPTION 'ticket % did not commit', ticket - 1 USING ERRCODE = 'query_canceled';
        ELSIF attempt_count > 1000 THEN
            PERFORM pg_catalog.pg_sleep(0.001);
        END IF;
        FOR step IN 1..100 LOOP END LOOP;
    END LOOP;
    is_done := pg_catalog.pg_advisory_lock(queue_key) IS NOT NULL
        AND pg_catalog.setval(queue_name || ticket % 64, coalesce(transaction_id::text::bigint << 31 | pg_catalog.pg_backend_pid(), 0)) IS NOT NULL
        AND pg_catalog.setval(queue_name || 'tail', ticket) IS NOT NULL
        AND (pgfanout.read_commit_queue(queue_name, 'head') = ticket - 1 OR pg_catalog.set_config('synchronous_commit', 'on', false) IS NOT NULL)
        AND pg_catalog.pg_advisory_unlock(queue_key)
        AND pg_catalog.pg_advisory_unlock(queue_key + ticket);
END $$;

-- Ends the successor's wait for synchronous replication. A cancellation before its commit record would abort it.
CREATE OR REPLACE FUNCTION pgfanout.leave_commit_queue(id bigint, queue_key bigint, ticket bigint) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    queue_name text := 'pgfanout.commit_queue_' || id || '_';
    has_successor boolean := pg_catalog.pg_advisory_lock(queue_key) IS NOT NULL
        AND pg_catalog.setval(queue_name || 'head', ticket) < pgfanout.read_commit_queue(queue_name, 'tail');
    is_done boolean := pg_catalog.pg_advisory_unlock(queue_key);
    next_entry bigint;
    attempt_count integer := 0;
BEGIN
    IF has_successor THEN
        next_entry := pgfanout.read_commit_queue(queue_name, ((ticket + 1) % 64)::text);
        WHILE NOT pgfanout.has_commit_record(next_entry) LOOP
            attempt_count := attempt_count + 1;
            IF attempt_count > 30000 THEN
                RAISE EXCEPTION 'ticket % did not commit', ticket + 1 USING ERRCODE = 'query_canceled';
            ELSIF attempt_count > 1000 THEN
                PERFORM pg_catalog.pg_sleep(0.001);
            END IF;
            FOR step IN 1..100 LOOP END LOOP;
        END LOOP;
        is_done := pg_catalog.pg_cancel_backend((next_entry & 2147483647)::integer);
    END IF;
    is_done := pg_catalog.set_config('synchronous_commit', 'off', false) IS NOT NULL;
END $$;

-- Termination makes a waiting commit visible, so the backends in the queue are terminated in ticket order. No
-- further ticket enters until the caller's transaction ends.
CREATE OR REPLACE FUNCTION pgfanout.drain_commit_queue(id bigint, queue_key bigint) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    queue_name text := 'pgfanout.commit_queue_' || id || '_';
    queue_entry bigint;
BEGIN
    IF pg_catalog.to_regclass(queue_name || 'head') IS NULL THEN RETURN true; END IF;
    PERFORM pg_catalog.pg_advisory_xact_lock(queue_key);
    FOR queue_entry IN SELECT pgfanout.read_commit_queue(queue_name, (ticket % 64)::text)
        FROM pg_catalog.generate_series(pgfanout.read_commit_queue(queue_name, 'head') + 1, pgfanout.read_commit_queue(queue_name, 'tail')) ticket
    LOOP
        CONTINUE WHEN queue_entry = 0 OR NOT pgfanout.has_commit_record(queue_entry);
        WHILE EXISTS (SELECT FROM pg_catalog.pg_locks WHERE transactionid = (queue_entry >> 31)::text::xid AND mode = 'ExclusiveLock') LOOP
            PERFORM pg_catalog.pg_terminate_backend((queue_entry & 2147483647)::integer), pg_catalog.pg_sleep(0.001);
        END LOOP;
    END LOOP;
    RETURN true;
END $$;
