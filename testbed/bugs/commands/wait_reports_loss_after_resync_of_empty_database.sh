#!/usr/bin/env bash
# Promise: P5, I1: a slot shows lost only until resync, and wait then awaits the copy.
# Trigger: the subscriber's database is emptied, so its running applier is refused. The printed resync is followed by wait.
#   CONTROL=1 lets the applier connect before wait.
# Expected: wait exits with 0 after the copy.
# Actual: wait exits with 3 at once, and advises the resync that has just succeeded.
# Cause (inferred): the applier's last report has no generation, so it counts for the new slot too. waitForPosition
#   (cli/status/wait.go) outlasts only a loss that the relay reports.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY); INSERT INTO parcel VALUES (1); CREATE PUBLICATION p FOR TABLE parcel"
start_replication
checked_count=0
for attempt in $(seq 12); do
  # Until the relay has stored the first confirmation, it admits an empty database to another copy.
  wait_until 20 has_result "$PUBLISHER_PORT" "SELECT state FROM pgfanout.slots" active || fail_setup "the slot is not active"
  stop_applier
  query_subscriber "DROP SCHEMA pgfanout CASCADE; DROP TABLE parcel" 2>/dev/null || fail_setup "empty the database"
  start_applier
  wait_until 10 has_state lost || fail_setup "the empty database is not refused"
  sleep 2
  "$PGFANOUT" resync s || fail_setup resync
  if is_control; then wait_until 20 has_state streaming; fi
  if wait_for_subscriber 20; then
    [ $((++checked_count)) -lt 3 ] || exit_with_result
  elif [ $? = 3 ] || kill -0 "$APPLIER_PID" 2>/dev/null || { wait "$APPLIER_PID"; [ $? != 3 ]; }; then
    record_fault "attempt $attempt: $(cat wait.log)"; exit_with_result
  else # a refused applier exits with 3 after 3 s, which a busy machine can need for resync
    start_applier
    wait_for_subscriber 60 || fail_setup "restart the applier"
  fi
done
fail_setup "the refused applier has outlasted only $checked_count runs of resync"
