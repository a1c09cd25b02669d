INSERT INTO cards SELECT n, n / 5, n % 5, md5(n::text) FROM generate_series(0, :size * 5) n;
ANALYZE;
