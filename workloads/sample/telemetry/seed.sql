INSERT INTO devices SELECT n, '1.4.2', 100, now() FROM generate_series(1, :size) n;
ANALYZE;
