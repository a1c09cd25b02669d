-- Returns the publisher's LSN up to which the caller's snapshot has all commits of the slice, or NULL while a copy is pending.
-- It also returns NULL while the position is on an earlier timeline than timeline, because a failover may have erased that position and reused its LSN.
CREATE OR REPLACE FUNCTION pgfanout.get_applied_lsn(subscription text DEFAULT NULL, timeline bigint DEFAULT NULL) RETURNS pg_lsn LANGUAGE plpgsql STABLE SECURITY DEFINER
SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    ids constant bigint[] := ARRAY(SELECT id FROM pgfanout.subscriptions WHERE name = subscription OR subscription IS NULL AND NOT is_dropped);
    encoded bytea;
    byte_index integer := 0;
    shift integer;
    value bigint;
BEGIN
    IF cardinality(ids) > 1 THEN
        RAISE invalid_parameter_value USING MESSAGE = format('this database has %s subscriptions; pass the name of one as the argument subscription', cardinality(ids));
    ELSIF ids = '{}' AND subscription IS NOT NULL THEN
        RAISE undefined_object USING MESSAGE = format('this database has no subscription %L', subscription);
    END IF;
    SELECT record INTO encoded FROM (SELECT * FROM pgfanout.positions WHERE subscription_id = ids[1] ORDER BY sequence DESC LIMIT 1) last
    WHERE NOT EXISTS (SELECT FROM pgfanout.incomplete_positions WHERE subscription_id = last.subscription_id AND sequence = last.sequence);
    IF NOT FOUND THEN
        RETURN NULL;
    END IF;
    -- The timeline and the LSN are the second and the third varint of a record; see appendRecord.
    FOR field_number IN 1..3 LOOP
        value := 0;
        shift := 0;
        LOOP
            value := value | ((get_byte(encoded, byte_index) & 127)::bigint << shift);
            shift := shift + 7;
            byte_index := byte_index + 1;
            EXIT WHEN get_byte(encoded, byte_index - 1) < 128;
        END LOOP;
        IF field_number = 2 AND value < timeline THEN
            RETURN NULL;
        END IF;
    END LOOP;
    RETURN format('%s/%s', to_hex((value >> 32) & 4294967295), to_hex(value & 4294967295));
END $$;

-- Returns once get_applied_lsn has reached lsn. It commits before each check, because a function would keep its snapshot.
-- That excludes a SET clause, but the procedure has only its caller's privileges.
CREATE OR REPLACE PROCEDURE pgfanout.wait_for_lsn(lsn pg_lsn, timeout interval, subscription text DEFAULT NULL, timeline bigint DEFAULT NULL) LANGUAGE plpgsql AS $$
DECLARE
    deadline constant timestamptz := pg_catalog.clock_timestamp() + timeout;
    -- An insert LSN can follow the header of an empty page. No other record ends in the first 40 bytes of a page unless it spans the page's start.
    page_offset constant numeric := (lsn - '0/0'::pg_catalog.pg_lsn) % 8192;
    awaited constant pg_catalog.pg_lsn := CASE WHEN page_offset <= 40 THEN lsn - page_offset ELSE lsn END;
    applied pg_catalog.pg_lsn;
    notification_time timestamptz := '-infinity';
BEGIN
    IF lsn IS NULL OR timeout IS NULL THEN
        RAISE null_value_not_allowed USING MESSAGE = 'the arguments lsn and timeout must not be NULL';
    END IF;
    LOOP
        COMMIT;
        applied := pgfanout.get_applied_lsn(subscription, timeline);
        EXIT WHEN applied >= awaited;
        IF pg_catalog.clock_timestamp() >= deadline THEN
            RAISE query_canceled USING MESSAGE = pg_catalog.format('the subscriber has not reached LSN %s within %s', lsn, timeout),
                DETAIL = coalesce('Its applied LSN is ' || applied || '.',
                    CASE WHEN pgfanout.get_applied_lsn(subscription) IS NULL THEN 'A copy is pending.' ELSE pg_catalog.format('It has not reached timeline %s.', timeline) END),
                HINT = '`pgfanout status` shows the cause of a delay.';
        ELSIF pg_catalog.clock_timestamp() >= notification_time AND NOT pg_catalog.pg_is_in_recovery() THEN
            NOTIFY pgfanout_waiter; -- see monitor/waiters.go
            notification_time := pg_catalog.clock_timestamp() + interval '500 ms';
        ELSE
            PERFORM pg_catalog.pg_sleep(CASE WHEN pg_catalog.clock_timestamp() < deadline - timeout + interval '1 s' THEN 0.001 ELSE 0.01 END);
        END IF;
    END LOOP;
END $$;
