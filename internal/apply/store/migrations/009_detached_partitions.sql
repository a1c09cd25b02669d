-- The former parent and bound of each partition that an applier or its repair SQL has detached, until it is attached again.
CREATE TABLE pgfanout.detached_partitions (
    table_oid  regclass NOT NULL,
    parent_oid regclass NOT NULL,
    bound      text NOT NULL
);
CREATE INDEX ON pgfanout.detached_partitions (table_oid);
ALTER TABLE pgfanout.detached_partitions REPLICA IDENTITY FULL;
