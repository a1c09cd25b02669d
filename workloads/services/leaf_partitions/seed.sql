INSERT INTO devices SELECT id, now(), array_fill(0, ARRAY[24]) FROM generate_series(1, :size) id;
ANALYZE;
