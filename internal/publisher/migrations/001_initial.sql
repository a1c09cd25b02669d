CREATE TABLE IF NOT EXISTS pgfanout.slots (
    name          text PRIMARY KEY,
    generation    bigint NOT NULL,
    publications  text[] NOT NULL,
    two_phase     boolean NOT NULL,
    state         text NOT NULL,
    restart_lsn   pg_lsn NOT NULL,
    confirmed_lsn pg_lsn NOT NULL,
    lost_reason   text NOT NULL,
    lost_lsn      pg_lsn NOT NULL
) WITH (fillfactor = 20);

CREATE TABLE IF NOT EXISTS pgfanout.relays (name text PRIMARY KEY, seen_at timestamptz NOT NULL);

CREATE TABLE pgfanout.bootstrap (
    version     integer PRIMARY KEY,
    lineage     bigint NOT NULL DEFAULT 0,
    relay       text NOT NULL DEFAULT '',
    is_complete boolean NOT NULL DEFAULT false
);

INSERT INTO pgfanout.bootstrap VALUES (1);
