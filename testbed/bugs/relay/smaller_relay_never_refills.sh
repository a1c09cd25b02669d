#!/usr/bin/env bash
# Promise: R4: an empty or damaged relay refills from a peer.
# Trigger: relay2 has a smaller volume than relay1, and leaves a stopped subscriber's backlog to it, as retention permits. Its directory is then
#   emptied. CONTROL=1 keeps the directory.
# Expected: relay2 streams again. Actual: it stays stalled with "the copy needs N bytes" for as long as that backlog exists.
# Cause: the transfer always has the peer's whole log (internal/relay/transfer/handler.go:41), and internal/relay/transfer/fetch.go:93 refuses it,
#   although the relay would at once delete everything beyond its max_log_size (internal/publisher/slot/retention.go:60).
. "$(dirname "$0")/../lib.sh"
mkdir relay2 && mount -t tmpfs -o size=16M tmpfs relay2 || fail_setup "mount the volume of relay2"
trap 'umount --lazy "$WORK_DIRECTORY/relay2"; remove_resources' EXIT
start_servers
query_both "CREATE TABLE t (value text)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
RELAY_KEYS='segment_size = "1MiB"' print_config 2 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; wait_for_relay relay1
start_relay relay2; wait_for_relay relay2
start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
stop_applier
for _ in $(seq 45); do insert_random_rows "$PUBLISHER_PORT" t 1000; sleep 0.4; done
wait_for_relay relay2; has_state lost && fail_setup "the slot is lost: $(print_status)"
stop_relay relay2
is_control || rm -r relay2/*
start_relay relay2
wait_until 30 has_relay_state relay2 streaming || record_fault "relay2 does not refill: $(print_relays)"
exit_with_result
