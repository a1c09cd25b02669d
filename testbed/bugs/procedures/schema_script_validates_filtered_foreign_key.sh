#!/usr/bin/env bash
# Promise: K6: the script of verify --schema is runnable, and "a foreign key to a table with a row filter" is added as NOT VALID.
# Trigger: a partitioned table references a table with a row filter, on PostgreSQL 17. CONTROL=1 uses PostgreSQL 18.
# Expected: the script runs.
# Actual: it fails with a foreign key violation, so ON_ERROR_STOP omits the later statements, and promote needs --ignore-schema.
# Cause: compareConstraints (cli/schemadiff/table.go) omits NOT VALID for a partitioned table before 18, whose leaves would accept it.
. "$(dirname "$0")/../lib.sh"
is_control || PG_BIN=${POSTGRES_ROOT:?}/17/bin
start_servers
query_publisher "CREATE TABLE customer (id int PRIMARY KEY); INSERT INTO customer VALUES (1), (2);
  CREATE TABLE event (id int PRIMARY KEY, customer_id int REFERENCES customer) PARTITION BY LIST (id);
  CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1); INSERT INTO event VALUES (1, 2); CREATE PUBLICATION p FOR TABLE event, customer WHERE (id = 1)"
start_replication
"$PGFANOUT" verify s --schema >missing.sql || query_subscriber <missing.sql || record_fault "the script failed"
exit_with_result
