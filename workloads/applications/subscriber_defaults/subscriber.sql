ALTER TABLE invoices ADD COLUMN received_at timestamptz NOT NULL DEFAULT now();
CREATE INDEX ON invoices (customer_id, total);
CREATE INDEX ON invoices (received_at);
