INSERT INTO accounts SELECT id, 1000, 0 FROM generate_series(1, :size) id;
ANALYZE;
