INSERT INTO accounts SELECT n, 0, md5(n::text) FROM generate_series(1, :size) n;
ANALYZE;
