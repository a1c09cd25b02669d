#!/usr/bin/env bash
# Promise: R1, R4, C2: a cut link loses no slot, appliers switch relays, and the stream continues beside the copy of a new table.
# Trigger: while a table that was added to the publication is copied, the applier's relay loses its links to the publisher and to the other relay.
#   The applier reaches both relays throughout. CONTROL=1 adds no table. VARIANT=workaround stops the stalled relay.
# Expected: the applier continues on relay1. Actual: the copy fails, but the applier stays on the stalled relay2, also after a restart,
#   until relay1 marks its slot as lost.
# Cause: findLeadingRelay (internal/apply/relaywatch.go:49) compares no relays while a copy is pending. The error of stageTables
#   (internal/apply/direct/staging.go) ends the session without setting hasRelayFailed, so every attempt uses the same relay.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (value text)" "CREATE TABLE added (id int PRIMARY KEY, note text)"
query_publisher "CREATE PUBLICATION p FOR TABLE t" "INSERT INTO added SELECT i, repeat('n', 200) FROM generate_series(1, 100000) i"
TOP_KEYS='max_slot_lag = "64MiB"' SUBSCRIPTION_KEYS='max_copy_rate = "4MiB"'
print_config 2 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
PEER_PORT=$((BASE_PORT + 21)) PEER_PROXY_PORT=$((BASE_PORT + 14))
print_config 2 "$PROXY_PORT" "$SUBSCRIBER_PORT" | sed "s/:$PEER_PORT/:$PEER_PROXY_PORT/" >relay2.toml
start_proxy "$PROXY_PORT" "$PUBLISHER_PORT"; link_pids=$!
start_proxy "$PEER_PROXY_PORT" "$PEER_PORT"; link_pids+=" $!"
start_relay relay1; wait_for_relay relay1
start_relay relay2 -c relay2.toml; wait_for_relay relay2
start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
[ "$(get_status_field relay)" = relay2 ] || fail_setup "the applier does not use relay2"

if ! is_control; then
  query_publisher "ALTER PUBLICATION p ADD TABLE added"
  wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT sum(bytes_processed) > 1000000 FROM pg_stat_progress_copy" t || fail_setup "no backend runs COPY"
fi
kill $link_pids; wait $link_pids 2>/dev/null
[ "${VARIANT:-}" != workaround ] || stop_relay relay2
query_publisher "INSERT INTO t VALUES ('after the partition')"
wait_for_subscriber 30 || { record_fault "after 30 s the subscriber has $(count_rows "$SUBSCRIBER_PORT") of 1 rows: $(print_status | cut -c1-200)"; print_relays | cut -c1-110; }
[ "$FAULT_COUNT" != 0 ] || exit_with_result
stop_applier; start_applier
for _ in 1 2 3 4 5 6; do query_publisher "INSERT INTO t VALUES ('later')" "SELECT pg_switch_wal()" >/dev/null; sleep 1.5; done
has_state lost && record_fault "the slot is lost: $(get_status_field error)"
exit_with_result
