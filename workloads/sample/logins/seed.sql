INSERT INTO users (username, email, password_hash) SELECT 'user' || n, 'user' || n || '@example.test', repeat(md5(n::text), 3) FROM generate_series(1, :size) n;
INSERT INTO sessions SELECT md5(n::text), n, sha512(n::text::bytea), now() FROM generate_series(1, :size) n;
ANALYZE;
