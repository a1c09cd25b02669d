INSERT INTO orders (customer_id, state, total) SELECT id % 5000, 'open', 10 FROM generate_series(1, :size) id;
INSERT INTO order_lines SELECT id, 1, id % 2000, 1 FROM orders;
ANALYZE;
