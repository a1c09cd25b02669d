INSERT INTO usage_totals SELECT 'cus_' || n, 'meter' || m, current_date, 1 FROM generate_series(1, :size) n, generate_series(1, 3) m;
ANALYZE;
