INSERT INTO shipments SELECT id, 'new', now() FROM generate_series(1, :size) id;
ANALYZE;
