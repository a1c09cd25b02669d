#!/usr/bin/env bash
# Promise: R1, K8: a restart of the applier loses no slot, and `skip` discards only its transaction.
# Trigger: an operator skips a PREPARE that stays in doubt. The subscriber follows more than max_slot_lag of WAL, and its applier restarts.
#   CONTROL=1 omits the restart.
# Expected: streaming, as with 0.3.0.
# Actual: the slot of the current subscriber moves back to the skipped PREPARE and is lost.
# Cause: GetRequest (internal/apply/order/recovery.go) lists a skipped PREPARE in AwaitedLSNs, for which resumeSlot
#   (internal/relay/subscription.go) lowers restart_lsn. State.GetRestartLSN omits it, and it is never sent again.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
TOP_KEYS='max_slot_lag = "128MiB"' print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
query_subscriber "INSERT INTO t VALUES (0)"
query_publisher "BEGIN; INSERT INTO t VALUES (0); PREPARE TRANSACTION 'payment'"
wait_until 20 has_state conflict || fail_setup "no conflict"
"$PGFANOUT" skip s --lsn "$(get_status_field error_lsn)" >skip.log 2>&1 || fail_setup skip
for index in $(seq 12); do
  query_publisher "SELECT pg_switch_wal()" "INSERT INTO t VALUES ($index)" >/dev/null
  wait_for_subscriber 20 || fail_setup "commit $index: $(print_status)"
  sleep 1
done
sleep 3
if ! is_control; then
  for index in 21 22 23 24 25; do stop_applier; start_applier; query_publisher "INSERT INTO t VALUES ($index)"; sleep 2; ! has_state lost || break; done
fi
wait_for_subscriber 20 || record_fault "$(print_status)"
exit_with_result
