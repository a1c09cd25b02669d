#!/usr/bin/env bash
# Promise: P5, K1: the applier of a lost slot exits with code 3.
# Trigger: one of two configured relays is down when the slot exceeds max_slot_lag. CONTROL=1 keeps both running.
# Expected: exit code 3 after about 3 s. Actual: the applier retries indefinitely, and logs an error for each attempt.
# Cause: internal/apply/apply.go:131-132 resets the loss timer at every error other than a loss. Each refusal switches the relay
#   (internal/apply/session.go:58), so "lost" and "connection refused" alternate and the timer never reaches lostTimeout.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (value text)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
TOP_KEYS='max_slot_lag = "16MiB"' print_config 2 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; wait_for_relay relay1
start_relay relay2; wait_for_relay relay2
start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
stop_applier
is_control || stop_relay relay2
insert_random_rows "$PUBLISHER_PORT" t 20000
wait_until 30 has_state lost || fail_setup "the slot is not lost"
start_applier
if wait_until 40 has_exited "$APPLIER_PID"; then
  wait "$APPLIER_PID"; exit_code=$?
  [ "$exit_code" = 3 ] || record_fault "expected exit code 3, actual $exit_code"
else
  record_fault "the applier still runs after 40 s; it has logged the loss $(grep -c 'is lost' applier.log) times"
fi
exit_with_result
