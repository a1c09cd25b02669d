-- The columns that the publisher has renamed or dropped. table_oid is the highest table that has the column. name is
-- the one that the column had until then; it is NULL once no object reads the column by that name.
CREATE TABLE pgfanout.former_columns (
    table_oid      oid NOT NULL,
    attnum         smallint NOT NULL,
    name           text,
    is_dropped     boolean NOT NULL DEFAULT false,
    is_discardable boolean NOT NULL DEFAULT false, -- an operator has accepted the loss of its values
    is_readable    boolean NOT NULL DEFAULT false, -- an operator has accepted that objects go on reading it
    source_attnum  smallint, -- with attnum 0: an operator has confirmed this generated column of the publisher, or with 0 the keys of a rewrite; negative in a store.RewriteRequest
    source_oid     oid       -- the publisher's pg_attrdef row with that expression, or the file node of that rewrite
);
CREATE INDEX ON pgfanout.former_columns (table_oid);
ALTER TABLE pgfanout.former_columns REPLICA IDENTITY FULL;

-- The objects that repair SQL has dropped and could not create again. An applier runs each statement with its
-- next schema change of table_oid, and stops if that fails.
CREATE TABLE pgfanout.dropped_objects (
    id              bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    subscription_id bigint NOT NULL,
    table_oid       oid NOT NULL,
    lsn             pg_lsn NOT NULL, -- of the transaction with that change; 0/0 for a copy
    description     text NOT NULL,
    statement       text NOT NULL,
    is_manual       boolean NOT NULL DEFAULT false -- an operator has undertaken to create it
);
