#!/usr/bin/env bash
# Promise: U1 (data of 0.2.0 continues without a copy, with a backlog and prepared transactions), P3.
# Trigger: the upgrade from 0.2.0 while a transaction that adds a column, or creates a table, is prepared on the subscriber.
# Expected: the transaction gets the publisher's verdict, and the stream continues.
# Actual: `blocked` with "005_publisher_index.sql: canceling statement due to lock timeout", permanently, also after COMMIT PREPARED
#   on the publisher. `resync` fails with the same error, and the table stays locked on the subscriber.
# Cause: internal/apply/store/migrations/005_publisher_index.sql:2 creates an index on pgfanout.replicated_columns, which that
#   transaction has written. Only the applier can end the transaction, and store.Open migrates before it does.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY)"
query_publisher "CREATE PUBLICATION p FOR TABLE orders" "INSERT INTO orders VALUES (1)"
current_binary=$PGFANOUT PGFANOUT=${PGFANOUT_0_2_0:?}
start_replication
ddl="ALTER TABLE orders ADD amount int;"; is_control && ddl=
query_publisher "BEGIN; $ddl INSERT INTO orders VALUES (2); PREPARE TRANSACTION 'migration'"
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT gid FROM pg_prepared_xacts" migration && wait_for_subscriber 30 || fail_setup "PREPARE on the subscriber"

stop_applier; stop_relay
query_publisher "COMMIT PREPARED 'migration'"
PGFANOUT=$current_binary; start_relay; start_applier
if run_command wait --timeout 30s; then
  expect_equal_rows "SELECT * FROM orders ORDER BY id"
else
  record_fault "the subscription does not continue; prepared on the subscriber: $(query_subscriber "SELECT gid FROM pg_prepared_xacts")"
  run_command resync s
fi
exit_with_result
