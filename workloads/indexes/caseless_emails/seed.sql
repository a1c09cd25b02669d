INSERT INTO users (email, name, login_count) SELECT n || '@example.com', md5(n::text), 0 FROM generate_series(1, :size) n;
ANALYZE;
