CREATE SCHEMA audit CREATE TABLE changes (id bigserial PRIMARY KEY, table_name text, operation text, new_row jsonb, xid xid8 DEFAULT pg_current_xact_id());
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit.changes (table_name, operation, new_row) VALUES (TG_TABLE_NAME, TG_OP, to_jsonb(NEW));
    RETURN NULL;
END $$;
CREATE TRIGGER record_change AFTER INSERT OR UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION record_change();
ALTER TABLE orders ENABLE REPLICA TRIGGER record_change;
CREATE TRIGGER record_change AFTER INSERT OR UPDATE ON order_lines FOR EACH ROW EXECUTE FUNCTION record_change();
ALTER TABLE order_lines ENABLE REPLICA TRIGGER record_change;
