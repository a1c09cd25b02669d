CREATE EXTENSION IF NOT EXISTS pg_walinspect;
CREATE SCHEMA history;

-- It has no unique index, so a repeated transaction becomes visible instead of causing a conflict.
CREATE TABLE history.receipt (
    run    bigint   NOT NULL,
    key    integer  NOT NULL,
    region smallint NOT NULL,
    xid    xid8     NOT NULL DEFAULT pg_current_xact_id()
);
CREATE INDEX ON history.receipt (xid);

CREATE TABLE history.counter (id integer, region smallint, value bigint NOT NULL, PRIMARY KEY (id, region));

CREATE TABLE history.account (
    id      integer,
    region  smallint,
    code    integer NOT NULL UNIQUE,
    balance bigint  NOT NULL,
    note    text,
    PRIMARY KEY (id, region)
);

CREATE TABLE history.document (id integer, region smallint, version integer NOT NULL, body text NOT NULL, PRIMARY KEY (id, region));
ALTER TABLE history.document ALTER body SET STORAGE EXTERNAL;

CREATE TABLE history.bulk (id integer, region smallint, payload text NOT NULL, PRIMARY KEY (id, region));

CREATE TABLE history.tag (region smallint NOT NULL, value integer NOT NULL);
ALTER TABLE history.tag REPLICA IDENTITY FULL;

-- Conflicts are injected here, so it has no checksum.
CREATE TABLE history.conflict (id bigint PRIMARY KEY);

-- 40 bits, so that sums do not overflow.
CREATE FUNCTION history.hash_row(row_text text) RETURNS bigint LANGUAGE sql IMMUTABLE
RETURN hashtextextended(row_text COLLATE "C", 0) >> 24;
