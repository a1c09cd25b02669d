CREATE TABLE wallets (id uuid PRIMARY KEY, owner_id bigint NOT NULL, currency char(3) NOT NULL, balance numeric(19,4) NOT NULL CHECK (balance >= 0), version int NOT NULL, UNIQUE (owner_id, currency));
CREATE TABLE transfers (id bigserial PRIMARY KEY, idempotency_key uuid NOT NULL UNIQUE, source uuid NOT NULL, destination uuid NOT NULL, amount numeric(19,4) NOT NULL, created_at timestamptz NOT NULL DEFAULT now());
CREATE INDEX ON transfers (source);
CREATE INDEX ON transfers (destination);
