#!/usr/bin/env bash
# Promise: P5, B4: a slot whose commits no server can supply is explicitly lost, never skipped ahead, and resync resumes it.
# Trigger: the only relay is down while a row is committed and a standby is built, which is then promoted. CONTROL=1 keeps the first primary.
# Expected: the promoted standby lacks the WAL of that commit. So the slot is lost, no later commit is applied, and resync delivers both rows.
# This is the limit of any fix for new_standby_lacks_wal_of_stopped_relay.sh.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
print_config 1 "$PUBLISHER_PORT $STANDBY_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
stop_relay relay1 KILL
segment_name=$(query_publisher "INSERT INTO t VALUES (1)" "SELECT pg_walfile_name(pg_current_wal_lsn())")
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
query_publisher "INSERT INTO t VALUES (2)"; wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"
[ ! -e "standby/pg_wal/$segment_name" ] || fail_setup "the standby has WAL segment $segment_name"
is_control || { run_pg_ctl publisher -m immediate stop; promote_standby "$STANDBY_PORT"; }
start_relay relay1
if ! is_control; then
  wait_until 60 has_state lost || record_fault "the slot is not lost: $(print_status)"
  print_status
  [ "$(count_rows "$SUBSCRIBER_PORT")" = 0 ] || record_fault "a commit was applied after the gap"
  ! has_exited "$APPLIER_PID" || record_fault "the applier has exited, although the slot could be saved"
  "$PGFANOUT" resync s || record_fault "resync failed"
  wait_for_relay relay1
  ! has_exited "$APPLIER_PID" || start_applier
fi
wait_until 60 wait_for_subscriber 10 && [ "$(count_rows "$SUBSCRIBER_PORT")" = 2 ] || record_fault "the subscriber lacks rows: $(print_status)"
exit_with_result
