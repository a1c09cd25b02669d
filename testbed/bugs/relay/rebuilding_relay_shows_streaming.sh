#!/usr/bin/env bash
# Promise: I1, K14, M1: the state streaming means that rows are arriving; a subscription whose relay receives no WAL is disconnected.
# Trigger: relay1 restarts with a damaged checkpoint while relay2 is down. It waits for relay2 in state rebuilding.
#   CONTROL=1 keeps relay2 running.
# Expected: the row arrives, or the subscription is not streaming. Actual: it is streaming without an error, and nothing arrives.
# Cause: the relay serves its old log in state rebuilding (internal/relay/replicate.go:92), and internal/cli/status/merge.go:111 reports only
#   the relay state stalled as disconnected.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
print_config 2 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; wait_for_relay relay1
start_relay relay2; wait_for_relay relay2
start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
is_control || stop_relay relay2
wait_for_subscriber 30 || fail_setup "stream from relay1"
stop_relay relay1
printf 'XXXXXXXX' | dd of=relay1/decoder/checkpoint bs=1 seek=100 conv=notrunc status=none
start_relay relay1
query_publisher "INSERT INTO t VALUES (1)"
if ! wait_until 25 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 1 && has_state streaming; then
  record_fault "no row has arrived for 25 s: $(print_status)"; print_relays
fi
exit_with_result
