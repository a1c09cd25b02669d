#!/usr/bin/env bash
# Promise: K6: the script of verify --schema is runnable, and "a foreign key to a table with a row filter" is added as NOT VALID.
# Trigger: a partitioned table references a table with a row filter, on PostgreSQL 17. CONTROL=1 uses PostgreSQL 18.
#   VARIANT=root publishes a root with two levels of partitions, on PostgreSQL 15.
# Expected: the script runs.
# Actual: it fails with a foreign key violation, so ON_ERROR_STOP omits the later statements, and promote needs --ignore-schema.
# Cause: compareConstraints (cli/schemadiff/table.go) omits NOT VALID for a partitioned table before 18, whose leaves would accept it.
. "$(dirname "$0")/../lib.sh"
is_control || PG_BIN=${POSTGRES_ROOT:?}/17/bin
is_control || [ "${VARIANT:-}" != root ] || PG_BIN=$POSTGRES_ROOT/15/bin
start_servers
query_publisher "CREATE TABLE customer (id int PRIMARY KEY); INSERT INTO customer VALUES (1), (2);
  CREATE TABLE event (id int PRIMARY KEY, customer_id int REFERENCES customer) PARTITION BY LIST (id);
  CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1); INSERT INTO event VALUES (1, 2); CREATE PUBLICATION p FOR TABLE event, customer WHERE (id = 1)"
[ "${VARIANT:-}" != root ] || query_publisher "ALTER PUBLICATION p SET (publish_via_partition_root);
  CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2) PARTITION BY LIST (id); CREATE TABLE event_2_1 PARTITION OF event_2 DEFAULT; INSERT INTO event VALUES (2, 2)"
[ "${VARIANT:-}" != root ] || query_subscriber "CREATE TABLE event (id int PRIMARY KEY, customer_id int) PARTITION BY LIST (id);
  CREATE TABLE local_1 PARTITION OF event FOR VALUES IN (1); CREATE TABLE local_2 PARTITION OF event FOR VALUES IN (2) PARTITION BY LIST (id);
  CREATE TABLE local_2_1 PARTITION OF local_2 DEFAULT; CREATE TABLE local_3 PARTITION OF event FOR VALUES IN (3) PARTITION BY LIST (id)"
start_replication
"$PGFANOUT" verify s --schema >missing.sql || query_subscriber <missing.sql || record_fault "the script failed"
"$PGFANOUT" verify s --schema || record_fault "a difference remains after the script"
"$PGFANOUT" promote s || record_fault "promote failed"
for id in $(query_subscriber "SELECT id FROM event"); do
  query_subscriber "UPDATE event SET customer_id = 3 WHERE id = $id" 2>/dev/null && record_fault "the foreign key is not enforced for id $id"
done
exit_with_result
