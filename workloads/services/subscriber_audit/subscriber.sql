CREATE SCHEMA audit CREATE TABLE changes (id bigserial PRIMARY KEY, old_row jsonb, new_row jsonb);
CREATE FUNCTION audit.record_change() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit.changes (old_row, new_row) VALUES (to_jsonb(OLD), to_jsonb(NEW)); RETURN NULL; END';
CREATE TRIGGER record_change AFTER UPDATE OR DELETE ON employees FOR EACH ROW EXECUTE FUNCTION audit.record_change();
ALTER TABLE employees ENABLE ALWAYS TRIGGER record_change;
