CREATE TABLE pgfanout.copy_snapshots (
    subscription_id bigint NOT NULL,
    id              bigint PRIMARY KEY,
    snapshot        jsonb NOT NULL
);

-- name is that of a staging table in this schema. Its rows are at least as recent as the snapshot.
CREATE TABLE pgfanout.copy_tables (
    subscription_id bigint NOT NULL,
    name            text PRIMARY KEY,
    descriptor      bytea NOT NULL,
    fingerprint     bigint NOT NULL,
    scan_ids        bigint[] NOT NULL,
    snapshot_id     bigint NOT NULL
);

-- row_count is set in the transaction that stages the rows of the range.
CREATE TABLE pgfanout.copy_ranges (
    name        text NOT NULL,
    scan_id     bigint NOT NULL,
    first_block bigint NOT NULL,
    end_block   bigint NOT NULL,
    row_count   bigint,
    PRIMARY KEY (name, scan_id, first_block)
);

-- These tables have not received every kind of change, and so may have rows that the publisher lacks.
CREATE TABLE pgfanout.partially_published_tables (
    subscription_id bigint NOT NULL,
    table_oid       regclass NOT NULL,
    PRIMARY KEY (subscription_id, table_oid)
);

-- The copies that have committed, for operators.
CREATE TABLE pgfanout.copies (
    subscription_id bigint NOT NULL,
    lsn             pg_lsn NOT NULL,
    table_count     integer NOT NULL,
    xid             xid8 NOT NULL DEFAULT pg_current_xact_id(),
    installed_at    timestamptz NOT NULL DEFAULT now()
);
