CREATE SEQUENCE sequence_number_seq;

INSERT INTO events (device_id, event_id, sequence_number, kind, reading, recorded_at)
SELECT 1 + id % 10000, gen_random_uuid(), nextval('sequence_number_seq'), 'boot', 0, now() FROM generate_series(1, 50000) id;
ANALYZE;
