INSERT INTO stock SELECT 'sku' || n, site, 1000000 FROM generate_series(1, :size) n, generate_series(1, 3) site;
ANALYZE;
