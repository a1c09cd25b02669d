-- The objects that a subscription has created, or that an operator has handed to it. Each row names one object,
-- and table_oid is any relation. The row with the highest id counts. Rows are only inserted, and have no other
-- unique key, so that no transaction waits here for a prepared one.
CREATE TABLE pgfanout.owned_objects (
    id              bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    subscription_id bigint NOT NULL,
    table_oid       regclass,
    type_oid        regtype,
    state           text NOT NULL,
    publisher_oid   oid NOT NULL DEFAULT 0,
    xid             xid8 NOT NULL DEFAULT pg_current_xact_id(),
    former_name     text, -- quoted; a name that the table has lost while a view read it
    CHECK (num_nonnulls(table_oid, type_oid) = 1)
);
CREATE INDEX ON pgfanout.owned_objects (table_oid);
CREATE INDEX ON pgfanout.owned_objects (type_oid);
CREATE INDEX ON pgfanout.owned_objects (former_name) WHERE former_name IS NOT NULL;

-- An existing subscription owns the types of the columns that it has written, and the types that those contain.
WITH RECURSIVE used (subscription_id, type_oid) AS (
    SELECT r.subscription_id, a.atttypid FROM pgfanout.replicated_tables r JOIN pg_attribute a ON a.attrelid = r.table_oid
    WHERE a.atttypid >= 16384 AND (
        EXISTS (SELECT FROM pgfanout.created_columns c WHERE (c.table_oid, c.attnum) = (a.attrelid, a.attnum))
        OR coalesce((SELECT bool_or(c.attnum = a.attnum) FROM pgfanout.replicated_columns c
            WHERE (c.subscription_id, c.table_oid) = (r.subscription_id, r.table_oid) AND c.recorded_oid = a.attrelid), true))
    UNION
    SELECT subscription_id, contained FROM used JOIN pg_type t ON t.oid = type_oid,
        unnest(ARRAY[typelem, typbasetype] || ARRAY(SELECT atttypid FROM pg_attribute WHERE attrelid = typrelid)
            || ARRAY(SELECT unnest(ARRAY[rngtypid, rngsubtype]) FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid))) contained
    WHERE contained >= 16384)
INSERT INTO pgfanout.owned_objects (subscription_id, type_oid, state) SELECT subscription_id, type_oid, 'provided' FROM used;
