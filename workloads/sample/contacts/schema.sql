CREATE TABLE contacts (id bigserial PRIMARY KEY, external_id uuid NOT NULL UNIQUE DEFAULT gen_random_uuid(), account_id bigint NOT NULL, owner_id int, first_name varchar(80), last_name varchar(80), email varchar(254), phone varchar(32), title varchar(120), street text, city text, postal_code text, country char(2), birthday date, score int NOT NULL DEFAULT 0, stage text NOT NULL DEFAULT 'lead', is_subscribed bool NOT NULL DEFAULT true, custom_fields jsonb NOT NULL DEFAULT '{}', created_at timestamptz NOT NULL DEFAULT now(), updated_at timestamptz NOT NULL DEFAULT now(), deleted_at timestamptz);
CREATE INDEX ON contacts (account_id);
CREATE INDEX ON contacts (lower(email));
CREATE INDEX ON contacts (owner_id, stage);
CREATE INDEX ON contacts (updated_at);
CREATE TABLE audits (id bigserial PRIMARY KEY, entity text NOT NULL, entity_id bigint NOT NULL, changes jsonb, client_address inet, created_at timestamptz NOT NULL DEFAULT now());
CREATE INDEX ON audits (entity, entity_id);
