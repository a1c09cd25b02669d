#!/usr/bin/env bash
# Promise: D4 (DDL does not silently change local objects; those that are dropped are re-created), T4.
# Trigger: a transaction drops a UNIQUE constraint and adds it again. The subscriber's index has its own tablespace, fillfactor, comment and CLUSTER mark.
#   CONTROL=1 omits the DDL.
# Expected: they remain, as with 0.3.0.
# Actual: all four are lost without a warning; the index moves to the default tablespace.
# Cause: recreatedSQL in internal/apply/recreated.go restores only pg_get_constraintdef or pg_get_indexdef.
. "$(dirname "$0")/../operator/lib.sh"
start_servers allow_in_place_tablespaces=on
query_both "CREATE TABLE orders (id int PRIMARY KEY, code int CONSTRAINT unique_code UNIQUE)"
query_publisher "CREATE PUBLICATION p FOR TABLE orders"
query_subscriber "CREATE TABLESPACE indexes LOCATION ''" "ALTER INDEX unique_code SET TABLESPACE indexes" "ALTER INDEX unique_code SET (fillfactor = 50)" \
  "COMMENT ON INDEX unique_code IS 'local'" "ALTER TABLE orders CLUSTER ON unique_code" || fail_setup "configure the index"
start_replication
query="SELECT reltablespace, reloptions, indisclustered, obj_description(oid, 'pg_class') FROM pg_class JOIN pg_index ON indexrelid = oid WHERE relname = 'unique_code'"
expected=$(query_subscriber "$query")
is_control || query_publisher "ALTER TABLE orders DROP CONSTRAINT unique_code, ADD CONSTRAINT unique_code UNIQUE (code)"
wait_for_subscriber 10 || record_fault "$(print_status)"
actual=$(query_subscriber "$query")
[ "$actual" = "$expected" ] || record_fault "index unique_code: expected $expected, actual $actual"
exit_with_result
