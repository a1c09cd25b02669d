CREATE TABLE shipments (id int PRIMARY KEY, state text, updated_at timestamptz);
CREATE INDEX ON shipments (updated_at);
CREATE TABLE outbox (id uuid PRIMARY KEY, shipment_id int, payload jsonb);
CREATE INDEX ON outbox (shipment_id);
