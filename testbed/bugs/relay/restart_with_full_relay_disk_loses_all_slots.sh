#!/usr/bin/env bash
# Promise: R1: a relay's disk that something else fills, and a restart of the relay, lose no slot.
# Trigger: another process fills the only relay's disk after the change log has begun a segment, and before the next checkpoint. The operator stops the
#   relay, frees the space and starts it. The publisher has no fault. CONTROL=1 frees the space before the stop.
# Expected: the subscription continues.
# Actual: every slot is lost with "a failover or a restore of the publisher erased WAL that the relay had decoded".
# Cause: CommitCheckpoint in internal/relay/datastore/checkpoint.go syncs the log, and then fails to store its fingerprint. Retention raises the floor
#   above the last stored one. After the restart FindFork returns that fingerprint's end, and discardAfter rejects a floor above the fork.
. "$(dirname "$0")/../lib.sh"
mkdir relay && mount -t tmpfs -o size=64m,mode=700 tmpfs relay || fail_setup "mount the relay's volume"
trap 'umount --lazy "$WORK_DIRECTORY/relay"; remove_resources' EXIT
get_first_relay_field() { "$PGFANOUT" status --json | jq -r ".relays[0].$1"; }
has_reached_lsn() { has_result "$PUBLISHER_PORT" "SELECT '$(get_first_relay_field "$1")'::pg_lsn >= '$2'" t; }
has_metadata_error() { get_first_relay_field error | grep -q metadata; }
# fill_volume_after_rotation waits for two new segments, and then takes all space, including any that is freed later.
fill_volume_after_rotation() {
  exec python3 - <<'PYTHON'
import glob, os, time
descriptor = os.open("relay/filler", os.O_WRONLY | os.O_CREAT)
initial_paths = set(glob.glob("relay/log/*.segment"))
while len(set(glob.glob("relay/log/*.segment")) - initial_paths) < 2 or not os.path.exists("inserted"):
    time.sleep(0.005)
time.sleep(0.2)
while True:
    try:
        os.write(descriptor, bytes(1 << 20))
    except OSError:
        time.sleep(0.001)
PYTHON
}
free_volume() { kill "$filler_pid"; wait "$filler_pid" 2>/dev/null; rm relay/filler inserted; }

start_servers autovacuum=off
query_both "CREATE TABLE t (value bytea)"
query_publisher "CREATE PUBLICATION p FOR TABLE t" \
  "CREATE TABLE source AS SELECT (SELECT string_agg(sha512(int8send(i * 16::int8 + j)), '') FROM generate_series(0, 15) j) FROM generate_series(1, 500) i"
RELAY_KEYS='segment_size = "1MiB"' start_replication
for attempt in $(seq 11); do
  [ "$attempt" != 11 ] || fail_setup "the volume was never filled between two checkpoints"
  fill_volume_after_rotation & filler_pid=$!
  sleep 1; touch started
  query_publisher "INSERT INTO t VALUES ('')"
  # The next checkpoint is due a second after this one. The last rows compress so well that their block needs no further page.
  timeout 20 bash -c 'until [ -n "$(find relay/decoder -newer started)" ]; do sleep 0.01; done' 2>/dev/null || fail_setup checkpoint
  lsn=$(query_publisher "DO \$\$ BEGIN FOR i IN 1..5 LOOP INSERT INTO t TABLE source; COMMIT; END LOOP; END \$\$" \
    "SELECT pg_current_wal_lsn() - 1600000" "INSERT INTO t SELECT repeat('x', 8000)::bytea FROM generate_series(1, 70)")
  touch inserted
  if wait_until 3 has_metadata_error && ! has_reached_lsn checkpoint_lsn "$lsn"; then break; fi
  free_volume
  wait_until 20 has_reached_lsn checkpoint_lsn "$lsn" && wait_for_subscriber 20 || fail_setup "recovery after attempt $attempt"
done
sleep 10 # retention deletes the confirmed segments
"$PGFANOUT" status --json | jq -c '.relays[0] | {state, floor_lsn, checkpoint_lsn, end_lsn, error}'
if is_control; then free_volume; wait_until 20 has_reached_lsn checkpoint_lsn "$lsn" || fail_setup "checkpoint after the space was freed"; fi
kill "$RELAY_PID"; wait "$RELAY_PID"
is_control || free_volume
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
query_publisher "INSERT INTO t VALUES ('')"
wait_for_subscriber 25 || record_fault "wait failed: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" "$(query_publisher "SELECT count(*) FROM t")" || record_fault "the row counts differ"
exit_with_result
