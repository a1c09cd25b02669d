CREATE TABLE number_series (name text PRIMARY KEY, last_number bigint NOT NULL CHECK (last_number >= 0));
CREATE TABLE receipts (id uuid PRIMARY KEY, number bigint NOT NULL UNIQUE, total numeric(10,2) CHECK (total > 0));
