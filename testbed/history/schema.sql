CREATE EXTENSION IF NOT EXISTS pg_walinspect;
CREATE SCHEMA history;

-- An applier combines no transactions whose defaults can observe that. This function is declared IMMUTABLE so that
-- it does, and a volatile argument prevents its evaluation during planning.
CREATE FUNCTION history.get_local_xid(double precision) RETURNS xid8 LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN pg_current_xact_id(); END';

-- It has no unique index, so a repeated transaction becomes visible instead of causing a conflict.
CREATE TABLE history.receipt (
    run    bigint   NOT NULL,
    key    integer  NOT NULL,
    region smallint NOT NULL,
    xid    xid8     NOT NULL DEFAULT history.get_local_xid(random())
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

-- Migrations add, change and drop its other columns, on the publisher only. item_column lists them, because
-- a subscriber may keep dropped ones.
CREATE TABLE history.item (id integer, region smallint, due date, weight double precision, PRIMARY KEY (id, region));
CREATE TABLE history.item_column (name text PRIMARY KEY);

CREATE FUNCTION history.hash_item(item jsonb) RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN history.hash_row((item->'id', item->'region', item->'due', item->'weight',
        array(SELECT (name, item->name) FROM history.item_column ORDER BY name))::text);
END $$;

-- On the publisher it has a partition for each row of event_day, and (id, region) is a key of each partition only.
CREATE TABLE history.event (day integer NOT NULL, id integer NOT NULL, region smallint NOT NULL, value integer) /* partition key */;
CREATE TABLE history.event_day (day integer PRIMARY KEY);

-- It is empty on a server that is not a subscriber of pgfanout.
CREATE FUNCTION history.list_copy_xids() RETURNS bigint[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF to_regclass('pgfanout.copies') IS NULL THEN
        RETURN '{}';
    END IF;
    RETURN array(SELECT xid::xid::text::bigint FROM pgfanout.copies ORDER BY 1);
END $$;
