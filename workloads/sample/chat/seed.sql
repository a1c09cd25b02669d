INSERT INTO channels SELECT md5(n::text)::uuid, 'channel ' || n, now(), 0 FROM generate_series(1, :size) n;
INSERT INTO members SELECT md5(n::text)::uuid, n + m, now() FROM generate_series(1, :size) n, generate_series(1, 5) m;
ANALYZE;
