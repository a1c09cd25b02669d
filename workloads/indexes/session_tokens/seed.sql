INSERT INTO sessions (token) SELECT gen_random_uuid() FROM generate_series(1, :size);
ANALYZE;
