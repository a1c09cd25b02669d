INSERT INTO wallets SELECT md5(n::text)::uuid, n, 'EUR', 10000000, 0 FROM generate_series(1, :size) n;
ANALYZE;
