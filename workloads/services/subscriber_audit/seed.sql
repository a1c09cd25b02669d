INSERT INTO employees SELECT id, md5(id::text), 1000 FROM generate_series(1, :size) id;
ANALYZE;
