#!/usr/bin/env bash
# Promise: D14: a table swap appears in one step, and stops only while a local object reads the former table or that has row security.
# Trigger: while the applier is stopped, a table with a grant on the subscriber gets a column with a default. Another published table, which lacks
#   that column, then replaces it. CONTROL=1 adds no column.
# Expected: the subscriber follows.
# Actual: blocked with "its rows differ from those that have values in subscriber-only columns", although the publisher wrote those values.
# Cause: not isolated. The rows are saved in a retired table, but the copy's check still finds them in the reused one.
. "$(dirname "$0")/../lib.sh"
start_servers
query_subscriber "CREATE ROLE portal" "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO portal" || fail_setup "grants"
query_publisher "CREATE TABLE t (id int PRIMARY KEY)" "CREATE TABLE successor (id int PRIMARY KEY)" "INSERT INTO t VALUES (1)" "INSERT INTO successor VALUES (2)" \
  "CREATE PUBLICATION p FOR TABLES IN SCHEMA public" || fail_setup "schema"
start_replication
stop_applier
is_control || query_publisher "ALTER TABLE t ADD amount int DEFAULT 1"
query_publisher "DROP TABLE t; ALTER TABLE successor RENAME TO t"
start_applier
wait_for_subscriber 20 || record_fault "$(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT id FROM t" 2 || record_fault "expected the row of the successor"
exit_with_result
