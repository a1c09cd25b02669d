#!/usr/bin/env bash
# Promise: R1, R4, R12: a cut link loses no slot, and an applier leaves a partitioned relay when another one is ahead.
# Trigger: the applier's relay loses its links to both the publisher and the other relay, as when the link between two sites fails.
#   The applier reaches both relays throughout. CONTROL=1 keeps the link between the relays. VARIANT=workaround stops the stalled relay.
# Expected: the applier continues on relay1. Actual: it stays on the stalled relay2, also after a restart, until relay1 marks its slot as lost.
# Cause: only the stalled relay can end the stream, and checkPreferredRelay (internal/relay/streams.go:163) needs a peer's status for that.
#   The applier compares relays only if its stream is silent (internal/apply/session.go:140), but the relay still sends keepalives.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (value text)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
TOP_KEYS='max_slot_lag = "64MiB"'
print_config 2 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
PEER_PORT=$((BASE_PORT + 21)) PEER_PROXY_PORT=$((BASE_PORT + 14))
print_config 2 "$PROXY_PORT" "$SUBSCRIBER_PORT" | sed "s/:$PEER_PORT/:$PEER_PROXY_PORT/" >relay2.toml
start_proxy "$PROXY_PORT" "$PUBLISHER_PORT"; link_pids=$!
start_proxy "$PEER_PROXY_PORT" "$PEER_PORT"; is_control || link_pids+=" $!"
start_relay relay1; wait_for_relay relay1
start_relay relay2 -c relay2.toml; wait_for_relay relay2
start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
[ "$(get_status_field relay)" = relay2 ] || fail_setup "the applier does not use relay2"

kill $link_pids; wait $link_pids 2>/dev/null
[ "${VARIANT:-}" != workaround ] || stop_relay relay2
query_publisher "INSERT INTO t VALUES ('after the partition')"
wait_for_subscriber 40 || { record_fault "the subscriber lacks a commit after 40 s: $(print_status | cut -c1-200)"; print_relays | cut -c1-110; }
stop_applier; start_applier
for _ in 1 2 3 4 5 6; do query_publisher "INSERT INTO t VALUES ('later')" "SELECT pg_switch_wal()" >/dev/null; sleep 1.5; done
has_state lost && record_fault "the slot is lost: $(get_status_field error)"
exit_with_result
