ALTER TABLE orders ADD received_at timestamptz;
ALTER TABLE order_lines ADD received_at timestamptz;
CREATE FUNCTION set_received_at() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    NEW.received_at := now();
    RETURN NEW;
END $$;
CREATE TRIGGER set_received_at BEFORE INSERT OR UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION set_received_at();
ALTER TABLE orders ENABLE REPLICA TRIGGER set_received_at;
CREATE TRIGGER set_received_at BEFORE INSERT OR UPDATE ON order_lines FOR EACH ROW EXECUTE FUNCTION set_received_at();
ALTER TABLE order_lines ENABLE REPLICA TRIGGER set_received_at;
