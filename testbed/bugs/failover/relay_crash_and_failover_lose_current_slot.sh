#!/usr/bin/env bash
# Promise: R5, R1, B3: a relay's crash loses no slot, and an asynchronous failover only those whose subscribers received an erased transaction.
# Trigger: an applier drains a backlog while the publisher's standby is down, so the relay deletes segments. Within 2 s the relay and the primary fail
#   together, and the standby is promoted. It has every published commit; only the relay's writes of pgfanout.slots are erased.
#   CONTROL=1 lets 5 s pass before the failure.
# Expected: the subscription continues; its position is in the log.
# Actual: the slot is lost with "no relay has the change log at restart_lsn ...".
# Cause: internal/relay/maintenance.go:75 deletes segments for progress that the local copy of the slots stores only up to 2 s later
#   (internal/relay/slotstore/store.go:242). recoverErasedProgress (slotstore/failover.go:20) needs that copy to raise restart_lsn to the floor.
. "$(dirname "$0")/../lib.sh"
start_servers autovacuum=off
query_both "CREATE TABLE t (value text)"
query_publisher "CREATE TABLE unpublished (value text)" "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
RELAY_KEYS='segment_size = "1MiB"' print_config 1 "$PUBLISHER_PORT $STANDBY_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
# A local prepared transaction holds back the applier, so that the backlog drains at a known time.
query_subscriber "BEGIN; LOCK TABLE t IN SHARE MODE; PREPARE TRANSACTION 'local'"
for _ in 1 2 3 4 5; do insert_random_rows "$PUBLISHER_PORT" t 400; done
insert_random_rows "$PUBLISHER_PORT" t 1
sleep 5; wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"
run_pg_ctl standby -m immediate stop
floor_lsn=$(get_relay_field relay1 floor_lsn)
has_higher_floor() { [ "$(get_relay_field relay1 floor_lsn)" != "$floor_lsn" ]; }
# This write starts the relay's interval of 2 s between two saves, as continuous load would.
sleep 3; touch before_write; insert_random_rows "$PUBLISHER_PORT" unpublished 1
wait_until 3 test relay1/slots -nt before_write
query_subscriber "ROLLBACK PREPARED 'local'"
deadline=$((SECONDS + 20))
until has_higher_floor; do [ "$SECONDS" -lt "$deadline" ] || fail_setup "deletion of a segment"; done
if is_control; then sleep 5; fi
stop_relay relay1 KILL; run_pg_ctl publisher -m immediate stop
run_pg_ctl standby start || fail_setup "start the standby"
promote_standby "$STANDBY_PORT"
start_relay relay1
insert_random_rows "$STANDBY_PORT" t 1
wait_for_relay relay1; sleep 2
wait_for_subscriber 30 || record_fault "wait failed: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 2002 || record_fault "expected 2002 rows, actual $(count_rows "$SUBSCRIBER_PORT")"
exit_with_result
