INSERT INTO slots SELECT n, n, 'c' || n, n FROM generate_series(0, :size + 9) n;
ANALYZE;
