#!/usr/bin/env bash
# Promise: P3, R1: a prepared transaction survives a failover of the subscriber, and ends with the publisher's outcome.
# Trigger: a PostgreSQL 17 or 18 subscriber is switched over before the first checkpoint after a PREPARE, and the applier's role cannot read files.
#   VARIANT=drop ends the subscription after the commit. With VARIANT=released the slot has given up the PREPARE at max_log_size.
#   CONTROL=1 grants pg_read_binary_file.
# Expected: the original transaction commits. For VARIANT=released, a copy may deliver its row instead.
# Actual: it is rolled back and prepared again before its commit. drop refuses it, and the slot that has given it up is lost.
# Cause: only the WAL shows whether the former primary had lost the transaction in a crash; see hasNoIntermediateStart in internal/apply/store/crashwal.go.
. "$(dirname "$0")/../lib.sh"
VARIANT=${VARIANT:-}
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE padding (data text)"; query_publisher "CREATE PUBLICATION p FOR TABLE t, padding"
create_standby subscriber_standby "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
TOP_KEYS='max_log_size = "16MiB"' RELAY_KEYS='segment_size = "1MiB"' print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT $SUBSCRIBER_STANDBY_PORT" >pgfanout.toml
use_ordinary_role; query_subscriber "ALTER TABLE padding OWNER TO applier"; ! is_control || grant_file_access
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'"
wait_for_subscriber 20 || fail_setup PREPARE
xid=$(query_subscriber "SELECT transaction FROM pg_prepared_xacts")
[ "$VARIANT" != released ] || for _ in $(seq 20); do insert_random_rows "$PUBLISHER_PORT" padding 2500; wait_for_subscriber 20 || fail_setup padding; sleep 1; done
run_pg_ctl subscriber -m fast stop; promote_standby "$SUBSCRIBER_STANDBY_PORT"
query_publisher "INSERT INTO t VALUES (2)"
wait_for_subscriber 30 || fail_setup "the subscription has stopped before the verdict: $(print_status)"
[ "$VARIANT" != drop ] || stop_applier
query_publisher "COMMIT PREPARED 'payment'"
if [ "$VARIANT" = drop ]; then
  wait_until 5 "$PGFANOUT" drop s >drop.log 2>&1 || record_fault "drop fails: $(tail -n 1 drop.log)"
else
  wait_for_subscriber 30 || record_fault "the subscription has stopped at the verdict: $(print_status)"
fi
actual_xid=$(run_sql "$SUBSCRIBER_STANDBY_PORT" "SELECT xmin FROM t WHERE id = 1")
[ "$actual_xid" = "$xid" ] || { [ "$VARIANT" = released ] && [ -n "$actual_xid" ]; } || record_fault "the row has XID '$actual_xid', expected $xid"
exit_with_result
