INSERT INTO profiles SELECT generate_series(1, :size);
ANALYZE;
