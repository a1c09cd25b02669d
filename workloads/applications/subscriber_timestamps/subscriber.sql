ALTER TABLE invoices ADD COLUMN received_at timestamptz NOT NULL DEFAULT now();
CREATE INDEX ON invoices (customer_id, total);
CREATE INDEX ON invoices (received_at);
CREATE FUNCTION set_received_at() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.received_at = now(); RETURN NEW; END';
CREATE TRIGGER set_received_at BEFORE UPDATE ON invoices FOR EACH ROW EXECUTE FUNCTION set_received_at();
ALTER TABLE invoices ENABLE REPLICA TRIGGER set_received_at;
