INSERT INTO tickets SELECT id, id % 8, 0, md5(id::text) FROM generate_series(1, :size) id;
ANALYZE;
