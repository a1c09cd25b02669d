#!/usr/bin/env bash
# Promise: C5, K9: a copy waits for no prepared transaction whose start is in the change log, and resync prepares in-doubt transactions again.
# Trigger: an asynchronous failover erases a COMMIT PREPARED that the subscriber has applied, so the transaction is in doubt again and the slot is
#   lost. The operator runs resync. CONTROL=1 erases an ordinary commit instead, while the transaction stays prepared.
# Expected: the copy completes, and the transaction is prepared on the subscriber.
# Actual: every copy waits for the verdict, "because the relay does not retain the log since its start", although no segment was deleted.
# Cause: FollowPrimary (internal/relay/datastore/timeline.go:58, 90) discards the only oldest active LSN instead of returning to an earlier one, and
#   internal/relay/copy.go:22 treats the unknown value as below the floor.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
print_config 1 "$PUBLISHER_PORT $STANDBY_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 40 || fail_setup "initial copy"
query_publisher "BEGIN" "INSERT INTO t VALUES (1)" "PREPARE TRANSACTION 'payment'" "SELECT 'prepared before ' || pg_current_wal_lsn()"
wait_for_subscriber 30 || fail_setup "PREPARE"
sleep 4
wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"; run_pg_ctl standby -m fast stop
is_control || query_publisher "COMMIT PREPARED 'payment'"
query_publisher "INSERT INTO t VALUES (2)"
wait_for_subscriber 30 || fail_setup "commit beyond the standby"
sleep 4 # the relay samples the publisher's transactions every second
run_pg_ctl publisher -m immediate stop
run_pg_ctl standby start || fail_setup "start the standby"
promote_standby "$STANDBY_PORT"
wait_until 40 has_exited "$APPLIER_PID" || fail_setup "the slot is not lost"
wait_for_relay relay1
"$PGFANOUT" resync s || fail_setup "resync"
start_applier
wait_for_subscriber 30 && has_result "$SUBSCRIBER_PORT" "SELECT gid FROM pg_prepared_xacts" payment ||
  { record_fault "the copy does not complete: $(print_status)"; print_relays; }
exit_with_result
