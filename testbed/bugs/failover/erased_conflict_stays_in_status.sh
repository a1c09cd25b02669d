#!/usr/bin/env bash
# Promise: P4, K13, K3, M1, R5: `conflict` means that the subscriber is stopped before error_lsn, and it clears by itself once the cause is gone.
# Trigger: the subscription stops at a conflict. An asynchronous failover of the publisher erases that transaction and 3 MB of WAL before it.
#   CONTROL=1 restarts the applier after the failover.
# Expected: the subscription is streaming, and status exits with 0.
# Actual: it applies the new primary's commits, but shows `conflict` with the erased LSN and the advice to skip it, and status exits with 5, until the
#   new timeline passes that LSN.
# Cause: internal/apply/status/status.go clears a stop only when the position exceeds its LSN. Neither a rewind nor an entry of another timeline clears it.
. "$(dirname "$0")/../lib.sh"
start_servers autovacuum=off
query_both "CREATE TABLE t (id int PRIMARY KEY)"
query_publisher "CREATE TABLE unpublished (value text)" "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
print_config 1 "$PUBLISHER_PORT $STANDBY_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"; sleep 2
run_pg_ctl standby -m immediate stop
insert_random_rows "$PUBLISHER_PORT" unpublished 3000
query_subscriber "INSERT INTO t VALUES (1)"; query_publisher "INSERT INTO t VALUES (1)"
wait_until 20 has_state conflict || fail_setup "conflict"
run_pg_ctl publisher -m immediate stop
run_pg_ctl standby start || fail_setup "start the standby"
promote_standby "$STANDBY_PORT"
run_sql "$STANDBY_PORT" "INSERT INTO t VALUES (2)"
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t WHERE id = 2" 1 || fail_setup "row of the new primary"
query_subscriber "DELETE FROM t WHERE id = 1"
if is_control; then stop_applier; start_applier; fi
wait_until 20 has_state streaming || record_fault "expected streaming 20 s after a commit of the new primary was applied, actual $(print_status)"
exit_with_result
