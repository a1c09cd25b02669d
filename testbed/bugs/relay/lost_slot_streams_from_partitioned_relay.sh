#!/usr/bin/env bash
# Promise: P5: once a slot is lost, the applier exits with code 3 and nothing more is applied until resync.
# Trigger: relay2 is cut off from the publisher, but not from relay1, when a stopped subscriber exceeds max_slot_lag. Its applier then starts.
#   CONTROL=1 has no partition.
# Expected: the applier exits with 3. Actual: it applies the backlog that relay2 has, and then stays on that relay without an error.
# Cause: checkSlot (internal/relay/slots.go:26) trusts the local copy of the slots, and peers exchange no slots (internal/relay/peers/peers.go:146).
#   checkPreferredRelay (internal/relay/streams.go:153) keeps the applier, because relay1 has deleted the log.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (value text)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
TOP_KEYS='max_slot_lag = "16MiB"' RELAY_KEYS='segment_size = "1MiB"'
print_config 2 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
print_config 2 "$PROXY_PORT" "$SUBSCRIBER_PORT" >relay2.toml
start_proxy "$PROXY_PORT" "$PUBLISHER_PORT"
start_relay relay1; wait_for_relay relay1
start_relay relay2 -c relay2.toml; wait_for_relay relay2
start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
stop_applier
initial_floor_lsn=$(get_relay_field relay1 floor_lsn)
insert_random_rows "$PUBLISHER_PORT" t 1
end_lsn=$(query_publisher "SELECT pg_current_wal_lsn()")
has_backlog() { has_result "$PUBLISHER_PORT" "SELECT '$(get_relay_field relay2 end_lsn)'::pg_lsn >= '$end_lsn'" t; }
wait_until 30 has_backlog || fail_setup "backlog on relay2"
is_control || { kill "$PROXY_PID"; wait "$PROXY_PID" 2>/dev/null; }
for _ in $(seq 10); do insert_random_rows "$PUBLISHER_PORT" t 2000; done
has_higher_floor() { [ "$(get_relay_field relay1 floor_lsn)" != "$initial_floor_lsn" ]; }
wait_until 30 has_state lost && wait_until 15 has_higher_floor || fail_setup "the slot is not lost"
start_applier
wait_until 25 has_exited "$APPLIER_PID" || record_fault "the applier still runs after 25 s, and has applied $(count_rows "$SUBSCRIBER_PORT") row since the loss"
exit_with_result
