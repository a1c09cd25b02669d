#!/usr/bin/env bash
# Promise: I1, K14: exit code 0 of status means that rows are arriving, and whatever makes no progress says why within 10 s.
# Trigger: writes to the relay's volume block (fsfreeze of a loop device, as with a hung network volume). CONTROL=1 does not freeze it.
# Expected: the row arrives, or status reports a problem. Actual: nothing arrives, relay and subscription are streaming, and status exits with 0.
# Cause: the relay's state changes only when ingestion returns an error or the quorum gate waits (internal/relay/replicate.go:255-265).
#   internal/relay/status.go:24 does not compare the progress of the log with the publisher's position.
. "$(dirname "$0")/../lib.sh"
truncate -s 200M volume.img && mkfs.ext4 -q volume.img && mkdir relay1 && mount -o loop volume.img relay1 || fail_setup "mount a loop device"
trap 'fsfreeze --unfreeze "$WORK_DIRECTORY/relay1" 2>/dev/null; umount --lazy "$WORK_DIRECTORY/relay1"; remove_resources' EXIT
start_servers
query_both "CREATE TABLE t (value text)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 40 || fail_setup "initial copy"
is_control || { mountpoint -q relay1 && fsfreeze --freeze relay1; } || fail_setup "fsfreeze"
for _ in $(seq 30); do insert_random_rows "$PUBLISHER_PORT" t 1000; done
has_rows_or_problem() { [ "$(count_rows "$SUBSCRIBER_PORT")" = 30000 ] || ! "$PGFANOUT" status --json >status.log; }
sleep 15; earlier_count=$(count_rows "$SUBSCRIBER_PORT")
sleep 20; later_count=$(count_rows "$SUBSCRIBER_PORT")
if [ "$later_count" != 30000 ] && [ "$later_count" = "$earlier_count" ] && wait_until 3 "$PGFANOUT" status; then
  record_fault "status exits with 0, but the subscriber has had $later_count of 30000 rows for 20 s"
fi
exit_with_result
