#!/usr/bin/env bash
# Promise: R5, R7, P5's table: after an asynchronous failover only a subscriber that has an erased transaction is lost, and a promoted subscriber
#   continues if its position is in the change log.
# Trigger: a site outage takes the primaries of the publisher and of the subscriber. Both standbys lack the last commit, and both are promoted.
#   CONTROL=1 makes that commit one of an unpublished table.
# Expected: the subscription continues, because the promoted subscriber has exactly the rows of the promoted publisher.
# Actual: the slot is lost with "the subscriber applied LSN ..., but a failover or a restore of the publisher erased it", and needs a full copy.
# Cause: checkStoppedSubscribers (internal/relay/position.go:89) durably marks the slot lost from the anchor that the subscriber's former primary
#   confirmed (slotstore/failover.go:31), without the subscriber's present position.
. "$(dirname "$0")/../lib.sh"
start_servers autovacuum=off
query_both "CREATE TABLE t (id int PRIMARY KEY)"
query_publisher "CREATE TABLE unpublished (id int)" "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
create_standby subscriber_standby "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
print_config 1 "$PUBLISHER_PORT $STANDBY_PORT" "$SUBSCRIBER_PORT $SUBSCRIBER_STANDBY_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
query_publisher "INSERT INTO t VALUES (1)"
wait_for_subscriber 30 || fail_setup "first row"
sleep 2; wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"; wait_for_replay "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
run_pg_ctl standby -m immediate stop; run_pg_ctl subscriber_standby -m immediate stop
if is_control; then query_publisher "INSERT INTO unpublished VALUES (2)"; else query_publisher "INSERT INTO t VALUES (2)"; fi
wait_for_subscriber 30 || fail_setup "last commit"
sleep 2
run_pg_ctl publisher -m immediate stop; run_pg_ctl subscriber -m immediate stop
run_pg_ctl standby start && run_pg_ctl subscriber_standby start || fail_setup "start the standbys"
promote_standby "$STANDBY_PORT"
has_second_timeline() { [ "$(get_relay_field relay1 timeline)" = 2 ]; }
wait_until 30 has_second_timeline || fail_setup "relay1 is not on timeline 2"
promote_standby "$SUBSCRIBER_STANDBY_PORT"
echo "row counts after the promotions: publisher $(count_rows "$STANDBY_PORT"), subscriber $(count_rows "$SUBSCRIBER_STANDBY_PORT")"
run_sql "$STANDBY_PORT" "INSERT INTO t VALUES (3)"
sleep 2
wait_for_subscriber 30 || record_fault "wait failed: $(print_status)"
has_result "$SUBSCRIBER_STANDBY_PORT" "SELECT string_agg(id::text, ',' ORDER BY id) FROM t" 1,3 || record_fault "the subscriber does not have exactly the rows 1 and 3"
exit_with_result
