INSERT INTO invoices SELECT id, id % 1000, 10, 'open' FROM generate_series(1, :size) id;
CREATE SEQUENCE invoice_id_seq START 1000000;
ANALYZE;
