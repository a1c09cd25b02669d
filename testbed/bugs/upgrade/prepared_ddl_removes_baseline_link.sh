#!/usr/bin/env bash
# Promise: U1 (data of 0.2.0 continues with prepared transactions), D7 (inheritance follows), I1.
# Trigger: release 0.2.0 has created an inheritance child, and ADD COLUMN of the parent is in doubt at the upgrade.
#   CONTROL=1 prepares an UPDATE instead.
# Expected: a query of the subscriber's parent returns the child's rows.
# Actual: the applier adds the link, removes it again and never restores it. wait exits with 0.
# Cause: applyBaseline (internal/apply/baseline.go) adds the link of its position. The earlier Prepare entry, which has no links, is then applied again.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE orders_2 (PRIMARY KEY (id)) INHERITS (orders)" \
  "INSERT INTO orders VALUES (1); INSERT INTO orders_2 VALUES (2); CREATE PUBLICATION p FOR TABLES IN SCHEMA public" || fail_setup schema
PGFANOUT=${PGFANOUT_0_2_0:?} start_replication
is_control && migration_sql="UPDATE orders SET id = id" || migration_sql="ALTER TABLE orders ADD note text"
query_publisher "BEGIN; $migration_sql; PREPARE TRANSACTION 'migration'"
PGFANOUT=$PGFANOUT_0_2_0 wait_for_subscriber 30 || fail_setup PREPARE
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
start_applier
wait_for_subscriber 30 || fail_setup upgrade
query_publisher "COMMIT PREPARED 'migration'" "INSERT INTO orders_2 VALUES (3)"
wait_for_subscriber 30 || fail_setup "COMMIT PREPARED"
rows_sql="SELECT array_agg(id ORDER BY id) FROM orders"
wait_until 15 has_result "$SUBSCRIBER_PORT" "$rows_sql" "{1,2,3}" || record_fault "table orders: expected {1,2,3}, actual $(query_subscriber "$rows_sql")"
exit_with_result
