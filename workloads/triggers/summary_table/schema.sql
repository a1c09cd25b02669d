CREATE TABLE orders (id bigserial PRIMARY KEY, customer_id int NOT NULL, state text NOT NULL, total numeric(12,2) NOT NULL);
CREATE TABLE order_lines (order_id bigint, line int, product_id int NOT NULL, quantity int NOT NULL, PRIMARY KEY (order_id, line));
