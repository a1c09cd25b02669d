INSERT INTO members SELECT id, id || '@example.com', 'member' || id, id / 10, id % 10, 0 FROM generate_series(0, :size + 9) id;
ANALYZE;
