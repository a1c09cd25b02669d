#!/usr/bin/env bash
# Promise: P1, P3, U1 (data of 0.1.0 continues with a backlog and prepared transactions), R3 (relays hold identical entries).
# Trigger: two relays are upgraded from 0.1.0 as the runbook says. Between their restarts, a transaction creates a partition of a published
#   root, inserts a row and is prepared. The applier gets the PREPARE from the relay that was upgraded last, and the verdict from the other.
#   CONTROL=1 upgrades both relays before the PREPARE. With VARIANT=idle, no commit precedes it, so that relay1 has not
#   announced its definitions; the applier then reads it from relay1, and stops with "no partition of relation".
# Expected: the row arrives, with the verdict or by a copy.
# Actual: the subscriber lacks the partition and its row; `wait` succeeds and the state is `streaming`.
# Cause: the Prepare entry of 0.1.0 has no PreparedSchema message, so its stream omits the new partition's rows. adaptToVersion1Prepare
#   (internal/decode/upgrade.go) covers only a PREPARE before the relay's own upgrade, and the applier's requirePreparedChanges
#   requests no copy for a new partition.
. "$(dirname "$0")/../lib.sh"
start_servers autovacuum=off
query_both "CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id)" "CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (0) TO (100)"
query_publisher "INSERT INTO orders VALUES (1)" "CREATE PUBLICATION p FOR TABLE orders WITH (publish_via_partition_root = true)"
write_monitored_config
current_binary=$PGFANOUT PGFANOUT=${PGFANOUT_PREVIOUS:?}
start_relay relay1; start_relay relay2; start_applier
wait_until_healthy || fail_setup "first start"
has_prepare_entry() { "$1" dump --relay relay2 2>/dev/null | grep -q '"gid":"load"'; }
upgrade_relay() { stop_relay "$1"; : >"$1.log"; start_relay "$1"; wait_until 30 grep -q "receiving WAL" "$1.log" || fail_setup "upgrade of $1"; }

stop_applier
if [ "${VARIANT:-}" = idle ]; then # no relay can commit, and relay1 has passed every earlier commit
  hold_locks "$PUBLISHER_PORT" holder "LOCK pgfanout.relays, pgfanout.slots IN SHARE MODE"
  wait_for_checkpoint relay1
fi
PGFANOUT=$current_binary
upgrade_relay relay1
! is_control || upgrade_relay relay2
[ "${VARIANT:-}" = idle ] && ! is_control || query_publisher "UPDATE orders SET id = id"
query_publisher "BEGIN; CREATE TABLE orders_2 PARTITION OF orders FOR VALUES FROM (100) TO (200); INSERT INTO orders VALUES (101); PREPARE TRANSACTION 'load'"
query_publisher "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'holder'" >/dev/null
is_control || { wait_until 30 has_prepare_entry "$PGFANOUT_PREVIOUS" || fail_setup "PREPARE on relay2"; upgrade_relay relay2; }

first_relay=relay2 second_relay=relay1; [ "${VARIANT:-}" != idle ] || first_relay=relay1 second_relay=relay2
stop_relay "$second_relay"; start_applier
wait_for_subscriber 30 || { record_fault "the PREPARE stops the subscription: $(print_status)"; exit_with_result; }
start_relay "$second_relay"; wait_until_healthy || fail_setup "restart of $second_relay"
stop_relay "$first_relay"
query_publisher "COMMIT PREPARED 'load'" "INSERT INTO orders VALUES (2)"
if wait_for_subscriber 30; then
  actual_ids=$(query_subscriber "SELECT array_agg(id ORDER BY id) FROM orders")
  [ "$actual_ids" = "{1,2,101}" ] || record_fault "wait succeeded in state $(get_status_field state); expected rows {1,2,101}, actual $actual_ids"
else
  record_fault "the subscription does not continue: $(print_status)"
fi
exit_with_result
