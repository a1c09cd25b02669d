#!/usr/bin/env bash
# Promise: I1, K14, K1: a stopped subscription is blocked, and status names the cause within 10 s.
# Trigger: one of two relays is down, and the other refuses the stream, here because publications was changed to one that does not exist.
#   CONTROL=1 keeps both relays running.
# Expected: blocked with the code publication_change. Actual: status shows disconnected, with the connection error of the relay that is down.
# Cause: every refusal switches the relay (internal/apply/session.go:58, 182), and reports go only to the current relay
#   (internal/apply/status/relayclient.go). The report of the stop is thus sent to the relay that is down, and that of the connection error to the live one.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
print_config 2 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; wait_for_relay relay1
start_relay relay2; wait_for_relay relay2
start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
is_control || stop_relay relay2
PUBLICATIONS='"q"' print_config 2 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >next.toml; mv next.toml pgfanout.toml
sleep 12
blocked_count=0
for _ in $(seq 30); do has_state blocked && blocked_count=$((blocked_count + 1)); sleep 0.5; done
echo "blocked in $blocked_count of 30 samples"
[ "$blocked_count" -ge 20 ] || record_fault "status does not show the stop: $(print_status)"
exit_with_result
