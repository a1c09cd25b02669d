INSERT INTO prices SELECT id, id % 100, 10, repeat(md5(id::text), 3) FROM generate_series(0, :size) id;
ANALYZE;
