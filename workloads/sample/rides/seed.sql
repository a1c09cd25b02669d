INSERT INTO drivers SELECT n, md5(n::text), 'B-' || n, 52, 13, n % 400, true, now() FROM generate_series(1, :size) n;
ANALYZE;
