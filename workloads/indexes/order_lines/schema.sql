CREATE TYPE order_state AS ENUM ('new', 'paid');
CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, number uuid UNIQUE, state order_state, total numeric(12,2));
CREATE TABLE lines (order_id bigint, line int, product_id int, is_picked bool, PRIMARY KEY (order_id, line));
CREATE INDEX ON lines (order_id);
CREATE TABLE products (id int PRIMARY KEY, sku text UNIQUE, stock int);
