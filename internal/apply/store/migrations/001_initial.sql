CREATE TABLE pgfanout.subscriptions (
    id               bigint PRIMARY KEY CHECK (id BETWEEN 1 AND 127),
    name             text NOT NULL UNIQUE,
    format_version   integer NOT NULL,
    epoch            bigint NOT NULL DEFAULT 0,
    may_replace_rows boolean NOT NULL DEFAULT false,
    is_dropped       boolean NOT NULL DEFAULT false,
    stop_lsn         pg_lsn,
    stop_error       text
);

CREATE TABLE pgfanout.positions (
    subscription_id bigint NOT NULL,
    sequence        bigint NOT NULL,
    record          bytea NOT NULL,
    PRIMARY KEY (subscription_id, sequence)
);

CREATE TABLE pgfanout.markers (
    subscription_id bigint NOT NULL,
    prepare_lsn     bigint NOT NULL,
    PRIMARY KEY (subscription_id, prepare_lsn)
);

CREATE TABLE pgfanout.skips (
    subscription_id bigint NOT NULL,
    lsn             pg_lsn NOT NULL,
    error           text NOT NULL,
    requested_at    timestamptz NOT NULL DEFAULT now(),
    requested_by    text NOT NULL DEFAULT session_user,
    PRIMARY KEY (subscription_id, lsn)
);

CREATE TABLE pgfanout.replicated_tables (
    subscription_id bigint NOT NULL,
    table_oid       regclass NOT NULL,
    PRIMARY KEY (subscription_id, table_oid)
);

-- A dump and restore changes attnums. It also changes table_oid, which then differs from recorded_oid.
CREATE TABLE pgfanout.replicated_columns (
    subscription_id  bigint NOT NULL,
    table_oid        regclass NOT NULL,
    recorded_oid     oid NOT NULL,
    publisher_oid    oid NOT NULL,
    publisher_attnum smallint NOT NULL,
    attnum           smallint NOT NULL,
    PRIMARY KEY (subscription_id, table_oid, publisher_oid, publisher_attnum)
);

-- No row is ever visible. The index entry of a deleted row still blocks an equal one until its
-- transaction ends, so a claim is a lock that needs no space in the server's lock table.
CREATE TABLE pgfanout.key_claims (digest bytea PRIMARY KEY);
