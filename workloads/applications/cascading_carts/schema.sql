CREATE TABLE carts (id int PRIMARY KEY, customer text, updated_at timestamptz);
CREATE TABLE cart_lines (cart_id int REFERENCES carts ON DELETE CASCADE, line int, product_id int, quantity int CHECK (quantity > 0), PRIMARY KEY (cart_id, line));
CREATE INDEX ON cart_lines (product_id);
ALTER TABLE carts REPLICA IDENTITY FULL;
ALTER TABLE cart_lines REPLICA IDENTITY FULL;
