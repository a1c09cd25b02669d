-- For each transaction that has retired tables, the other transactions and subtransactions that were then running. A
-- dump and restore replaces the XIDs of all rows, and the xmin of these then differs from insert_xid.
CREATE TABLE pgfanout.retirement_writers (
    xid         xid8 NOT NULL, -- as in owned_objects
    writer_xids xid[] NOT NULL,
    insert_xid  xid8 NOT NULL DEFAULT pg_catalog.pg_current_xact_id()
);
CREATE INDEX ON pgfanout.retirement_writers (xid);
ALTER TABLE pgfanout.retirement_writers REPLICA IDENTITY FULL;
INSERT INTO pgfanout.retirement_writers SELECT xid, '{}' FROM pgfanout.owned_objects o WHERE state = 'retired' AND xid < pg_catalog.pg_current_xact_id()
GROUP BY xid HAVING NOT pg_catalog.bool_or(EXISTS (SELECT FROM pgfanout.replicated_columns c
    WHERE (c.subscription_id, c.table_oid) = (o.subscription_id, o.table_oid) AND c.recorded_oid <> c.table_oid));
-- The retirements of a prepared transaction are not visible yet.
INSERT INTO pgfanout.retirement_writers SELECT (own_xid - ((own_xid - transaction::text::bigint) & 4294967295))::text::xid8, '{}'
FROM pg_catalog.pg_prepared_xacts, CAST(pg_catalog.pg_current_xact_id()::text AS bigint) own_xid
WHERE database = pg_catalog.current_database() AND pg_catalog.age(transaction) > 0;

-- The partitions that had no rows of the subscriber's own when they were attached.
CREATE TABLE pgfanout.accepted_partitions (table_oid regclass NOT NULL);
CREATE INDEX ON pgfanout.accepted_partitions (table_oid);
ALTER TABLE pgfanout.accepted_partitions REPLICA IDENTITY FULL;
-- Earlier releases created and attached a partition in one subtransaction, which also wrote the dependency of its row type.
INSERT INTO pgfanout.accepted_partitions SELECT inhrelid FROM pg_catalog.pg_inherits i WHERE EXISTS (SELECT FROM pg_catalog.pg_depend d
    WHERE refclassid = 'pg_catalog.pg_class'::regclass AND refobjid = inhrelid AND classid = 'pg_catalog.pg_type'::regclass AND d.xmin = i.xmin OFFSET 0)
    AND EXISTS (SELECT FROM pgfanout.replicated_tables WHERE table_oid = ANY (ARRAY(SELECT pg_catalog.pg_partition_ancestors(inhparent))) OFFSET 0);

-- The subscriptions whose operator lets the pending resync pair rows by their present keys.
CREATE TABLE pgfanout.pairing_consents (subscription_id bigint PRIMARY KEY);
