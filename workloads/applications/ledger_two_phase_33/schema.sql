CREATE TABLE accounts (id int PRIMARY KEY, balance numeric(18,2) NOT NULL, version bigint NOT NULL);
CREATE TABLE postings (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, account_id int NOT NULL, amount numeric(18,2) NOT NULL, posted_at timestamptz NOT NULL DEFAULT now());
CREATE INDEX ON postings (account_id, posted_at);
