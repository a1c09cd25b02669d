#!/usr/bin/env bash
# Promise: P1, P3, U1 (data of 0.1.0 and 0.2.0 continues), D7; "a stop costs only lag" (docs/runbook.md).
# Trigger: while the relay is stopped for its upgrade from 0.1.0, the publisher's only transaction creates a partition of a published root, inserts a
#   row and is prepared. With VARIANT=verdict it also commits. With VARIANT=open it has begun before the relay stopped, and with VARIANT=late it is also prepared
#   only after the upgrade. VARIANT=leaves publishes the
#   partitions under their own names, and VARIANT=child creates an inheritance child. EARLIER_RELEASE=0.2.0 selects that release.
#   CONTROL=1 runs the present release from the start.
# Expected: the row arrives in the subscriber's parent without an operator's command.
# Actual: the subscription stops with "no partition of relation".
# Cause: the relay announced the partition keys and links, which the earlier change log lacks, only with its first Commit entry.
. "$(dirname "$0")/../lib.sh"
current_binary=$PGFANOUT
is_control || if [ "${EARLIER_RELEASE:-}" = 0.2.0 ]; then PGFANOUT=${PGFANOUT_0_2_0:?}; else PGFANOUT=${PGFANOUT_PREVIOUS:?}; fi
start_servers autovacuum=off
is_via_root=true; [ "${VARIANT:-}" != leaves ] || is_via_root=false
create_sql="CREATE TABLE orders_2 PARTITION OF orders FOR VALUES FROM (100) TO (200)"
if [ "${VARIANT:-}" = child ]; then
  query_both "CREATE TABLE orders (id int PRIMARY KEY)"
  create_sql="CREATE TABLE orders_2 (PRIMARY KEY (id)) INHERITS (orders)"
else
  query_both "CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id)" "CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (0) TO (100)"
fi
query_publisher "INSERT INTO orders VALUES (1)" "CREATE PUBLICATION p FOR TABLES IN SCHEMA public WITH (publish_via_partition_root = $is_via_root)"
start_replication
stop_applier
query_publisher "SELECT pg_advisory_lock(1)" "SELECT pg_sleep(150)" >/dev/null 2>&1 &
wait_until 30 has_result "$PUBLISHER_PORT" "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'" 1 || fail_setup "advisory lock"
start_transaction() {
  query_publisher "BEGIN; $create_sql; INSERT INTO orders_2 VALUES (101)" "SELECT pg_advisory_xact_lock(1)" "PREPARE TRANSACTION 'load'" >/dev/null &
  wait_until 30 has_result "$PUBLISHER_PORT" "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted" 1 || fail_setup "transaction"
}
is_open() { [ "${VARIANT:-}" = open ] || [ "${VARIANT:-}" = late ]; }
if is_open; then start_transaction; query_publisher "CHECKPOINT"; sleep 1; fi
kill "$RELAY_PID"; wait "$RELAY_PID"
is_open || start_transaction
upgrade_relay() { PGFANOUT=$current_binary; : >relay.log; "$PGFANOUT" relay relay1 >>relay.log 2>&1 & wait_until 30 grep -q "receiving WAL" relay.log || fail_setup "upgrade"; }
[ "${VARIANT:-}" != late ] || upgrade_relay
query_publisher "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND granted" >/dev/null
wait_until 30 has_result "$PUBLISHER_PORT" "SELECT gid FROM pg_prepared_xacts" load || fail_setup PREPARE
[ "${VARIANT:-}" != verdict ] || query_publisher "COMMIT PREPARED 'load'"
[ "${VARIANT:-}" = late ] || upgrade_relay
start_applier
if [ "${VARIANT:-}" != verdict ]; then
  wait_for_subscriber 30 || { record_fault "the PREPARE stops the subscription: $(print_status)"; exit_with_result; }
  has_result "$SUBSCRIBER_PORT" "SELECT gid FROM pg_prepared_xacts" load || record_fault "the transaction is not prepared on the subscriber"
  query_publisher "COMMIT PREPARED 'load'"
fi
query_publisher "INSERT INTO orders VALUES (2)"
wait_for_subscriber 30 || record_fault "the subscription does not continue: $(print_status)"
expect_equal_rows "SELECT array_agg(id ORDER BY id) FROM orders"
exit_with_result
