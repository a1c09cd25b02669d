CREATE TABLE events (
    device_id       integer     NOT NULL,
    event_id        uuid        NOT NULL,
    sequence_number bigint      NOT NULL,
    kind            text        NOT NULL,
    reading         real,
    is_acknowledged boolean     NOT NULL DEFAULT false,
    recorded_at     timestamptz NOT NULL,
    PRIMARY KEY (event_id, device_id),
    UNIQUE (device_id, sequence_number)
) PARTITION BY HASH (device_id);
CREATE INDEX ON events (recorded_at);

DO $$ BEGIN
    FOR remainder IN 0..15 LOOP
        EXECUTE format('CREATE TABLE events_%s PARTITION OF events FOR VALUES WITH (MODULUS 16, REMAINDER %1$s)', remainder);
    END LOOP;
END $$;
