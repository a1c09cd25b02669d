#!/usr/bin/env bash
# Promise: P1, P5, R1: a slot is lost only for the listed causes; the return of a failed machine is none of them.
# Trigger: with two relays, a subscriber's machine fails and is replaced by a new one with resync. The old machine later boots, and its applier
#   starts with its own file and database, while the publisher is quiet for 2 s. CONTROL=1 does not start the old applier.
# Expected: the old applier is refused and exits with 3; the new subscriber keeps streaming.
# Actual: the slot of the new subscriber, which is current, is durably marked lost, and it needs a full copy again.
# Cause: recordRefusal (internal/relay/refusals.go:78-85) marks the present generation lost after refusals of any generation. It exempts a slot
#   that has a stream only if that stream is on the same relay, and a refused applier tries every relay.
. "$(dirname "$0")/../lib.sh"
start_servers; start_server new_subscriber "$SUBSCRIBER_STANDBY_PORT"
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
run_sql "$SUBSCRIBER_STANDBY_PORT" "CREATE TABLE t (id int PRIMARY KEY)"
print_config 2 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" | tee old.toml >pgfanout.toml
start_relay relay1; wait_for_relay relay1
start_relay relay2; wait_for_relay relay2
start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
stop_applier
print_config 2 "$PUBLISHER_PORT" "$SUBSCRIBER_STANDBY_PORT" >new.toml; mv new.toml pgfanout.toml
"$PGFANOUT" resync s || fail_setup "resync"
start_applier
wait_for_subscriber 30 || fail_setup "copy to the new subscriber"

if ! is_control; then
  for _ in 1 2 3; do # up restarts an applier after exit code 3
    timeout 20 "$PGFANOUT" apply s -c old.toml >>old_applier.log 2>&1; echo "old applier: exit code $?"
  done
fi
query_publisher "INSERT INTO t VALUES (1)"
wait_for_subscriber 30 && [ "$(count_rows "$SUBSCRIBER_STANDBY_PORT")" = 1 ] || record_fault "the new subscriber does not continue: $(print_status)"
exit_with_result
