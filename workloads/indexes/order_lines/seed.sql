INSERT INTO products SELECT n, n, 0 FROM generate_series(1, :size) n;
ANALYZE;
