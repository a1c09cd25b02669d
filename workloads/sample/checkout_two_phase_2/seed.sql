INSERT INTO products SELECT 'SKU-' || n, md5(n::text), n % 200 + 0.99, 1000000 FROM generate_series(1, :size + 10) n;
INSERT INTO orders (number, customer_id, state) SELECT 'seed' || n, n, 'placed' FROM generate_series(1, :size) n;
ANALYZE;
