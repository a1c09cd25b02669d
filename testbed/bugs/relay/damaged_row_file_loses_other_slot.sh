#!/usr/bin/env bash
# Promise: the table under P5 (a sole relay's corruption loses a slot only "if the slot needs the missing part"), R2, I3.
# Trigger: one bit flips in the row file of a large transaction on a table that only subscription "other" receives. The applier of s is stopped
#   while "other" reads the file. In the control the bit flips too, but s catches up first, which shows that it does not need the file.
# Expected: only "other" is lost.
# Actual: the relay deletes all segments up to the file's, although they are intact and s retains them. s is lost too.
# Cause: repairLog (internal/relay/rebuild.go:207) calls DeleteBefore without regard to the slots.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)" "CREATE TABLE bulk (id int PRIMARY KEY, value bytea)"
query_publisher "CREATE PUBLICATION p FOR TABLE t" "CREATE PUBLICATION bulk FOR TABLE bulk"
RELAY_KEYS='segment_size = "4MiB"' print_config 1 >pgfanout.toml
printf '%s\n' "[[subscription]]" 'name = "other"' 'publications = ["bulk"]' 'two_phase = false' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT")\"" >>pgfanout.toml
start_other_applier() { "$PGFANOUT" apply other >>other.log 2>&1 & other_pid=$!; }
start_relay relay1; start_applier; start_other_applier
wait_for_subscriber 30 || fail_setup "initial copy"
stop_applier; kill "$other_pid"; wait "$other_pid"
query_publisher "INSERT INTO t VALUES (1)" "$(format_insert bulk 1 20000)"; wait_for_checkpoint relay1
query_publisher "INSERT INTO t VALUES (2)"; wait_for_checkpoint relay1
flip_bit relay1/log/*.rows 1000000
if ! is_control; then
  floor_lsn=$(get_relay_field relay1 floor_lsn)
  has_new_floor() { [ "$(get_relay_field relay1 floor_lsn)" != "$floor_lsn" ]; }
  start_other_applier; wait_until 15 has_new_floor
fi
start_applier
"$PGFANOUT" wait s --timeout 30s >wait.log 2>&1 || record_fault "wait s failed: $(print_status)"
exit_with_result
