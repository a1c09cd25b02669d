#!/usr/bin/env bash
# Promise: P5, B3, R1: with an intact second relay, a fault of one relay's disk loses no slot; a subscriber that is current never exceeds max_slot_lag.
# Trigger: writes to the volume of the serving relay block (fsfreeze of a loop device), while the WAL is mostly of unpublished tables.
#   CONTROL=1 does not freeze it.
# Expected: the subscription continues on either relay. Actual: the subscriber stays current, but the other relay marks its slot lost.
# Cause: the relay keeps serving from memory, so it never falls behind its peer. Its slot writes stop, because the control connection is held
#   during file writes (internal/relay/maintenance.go:91, internal/relay/slotstore/store.go:246), and nothing sends the appliers away for that.
. "$(dirname "$0")/../lib.sh"
truncate -s 200M volume.img && mkfs.ext4 -q volume.img && mkdir relay2 && mount -o loop volume.img relay2 || fail_setup "mount a loop device"
trap 'fsfreeze --unfreeze "$WORK_DIRECTORY/relay2" 2>/dev/null; umount --lazy "$WORK_DIRECTORY/relay2"; remove_resources' EXIT
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE TABLE unpublished (value text)" "CREATE PUBLICATION p FOR TABLE t"
TOP_KEYS='max_slot_lag = "32MiB"' print_config 2 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay2; wait_for_relay relay2; start_applier
wait_for_subscriber 40 || fail_setup "initial copy"
start_relay relay1; wait_for_relay relay1
is_control || { mountpoint -q relay2 && fsfreeze --freeze relay2; } || fail_setup "fsfreeze"
for id in $(seq 16); do
  insert_random_rows "$PUBLISHER_PORT" unpublished 4000; query_publisher "INSERT INTO t VALUES ($id)"
  wait_for_subscriber 30 || { record_fault "in step $id, after each earlier step of 4 MiB was awaited: $(print_status)"; break; }
  sleep 0.5
  # On a busy machine the applier can move by chance. It starts on relay2.
  [ "$(get_status_field relay)" = relay2 ] || { stop_applier; start_applier; }
done
exit_with_result
