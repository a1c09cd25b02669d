CREATE TABLE usage_events (id text PRIMARY KEY, customer_id text NOT NULL, meter text NOT NULL, quantity bigint NOT NULL, recorded_at timestamptz NOT NULL);
CREATE INDEX ON usage_events (customer_id, recorded_at);
CREATE TABLE usage_totals (customer_id text, meter text, period date, quantity bigint NOT NULL, PRIMARY KEY (customer_id, meter, period));
CREATE TABLE invoices (id bigserial PRIMARY KEY, customer_id text NOT NULL, period daterange NOT NULL, issued_at timestamptz NOT NULL);
CREATE TABLE invoice_lines (id bigserial PRIMARY KEY, invoice_id bigint NOT NULL REFERENCES invoices, meter text NOT NULL, amount numeric(14,2) NOT NULL);
CREATE INDEX ON invoice_lines (invoice_id);
