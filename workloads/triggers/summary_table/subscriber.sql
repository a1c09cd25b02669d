CREATE SCHEMA report CREATE TABLE customer_totals (customer_id int PRIMARY KEY, total numeric NOT NULL);
CREATE FUNCTION add_total() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO report.customer_totals AS t VALUES (NEW.customer_id, NEW.total - coalesce(OLD.total, 0))
    ON CONFLICT (customer_id) DO UPDATE SET total = t.total + excluded.total;
    RETURN NULL;
END $$;
CREATE TRIGGER add_total AFTER INSERT OR UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION add_total();
ALTER TABLE orders ENABLE REPLICA TRIGGER add_total;
