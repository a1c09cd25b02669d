-- The non-unique indexes that the publisher has dropped. A restore could not load a regclass of an index, because it creates that later.
CREATE TABLE pgfanout.retired_indexes (
    subscription_id bigint NOT NULL,
    table_oid       oid NOT NULL,
    index_oid       oid NOT NULL
);
CREATE INDEX ON pgfanout.retired_indexes (index_oid);
ALTER TABLE pgfanout.retired_indexes REPLICA IDENTITY FULL;

WITH moved AS (DELETE FROM pgfanout.owned_objects USING pg_catalog.pg_index WHERE indexrelid = table_oid RETURNING subscription_id, indrelid, indexrelid)
INSERT INTO pgfanout.retired_indexes TABLE moved;
