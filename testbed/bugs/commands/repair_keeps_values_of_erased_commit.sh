#!/usr/bin/env bash
# Promise: R5, R10, P1, I1: after an asynchronous failover, a subscriber that has data of an erased commit is lost; it never keeps that data silently.
# Trigger: two rows are missing on the subscriber. It stops at an UPDATE of the first; the backlog has an UPDATE of the second, which the standby lacks.
#   The operator runs `repair`. The publisher fails over before the applier, which is stopped here, reaches that UPDATE.
#   CONTROL=1 runs `repair` after the failover.
# Expected: the subscriber's row equals the new primary's, or the slot is lost.
# Actual: the row keeps the value of the erased UPDATE permanently. The state is streaming, and wait exits with 0.
# Cause: internal/cli/verify/repair.go:263 (and :234) writes the publisher's current values, which come from commits beyond the position, but does
#   not move the position's anchor to the end of that backlog. internal/relay/position.go:52 then finds nothing erased.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, amount int, state text)"
query_publisher "CREATE PUBLICATION p FOR TABLE t" "INSERT INTO t VALUES (1, 10, 'open'), (2, 20, 'open')"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
print_config 1 "$PUBLISHER_PORT $STANDBY_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
query_subscriber "DELETE FROM t"
query_publisher "UPDATE t SET amount = 11 WHERE id = 1"
wait_until 20 has_state conflict || fail_setup "conflict"
stop_applier
wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"; sleep 2
run_pg_ctl standby -m immediate stop
query_publisher "UPDATE t SET state = 'paid' WHERE id = 2"
run_repair() { "$PGFANOUT" repair s >repair.log 2>&1 || fail_setup "repair"; }
is_control || run_repair
run_pg_ctl publisher -m immediate stop
run_pg_ctl standby start || fail_setup "start the standby"
promote_standby "$STANDBY_PORT"
has_second_timeline() { [ "$(get_relay_field relay1 timeline)" = 2 ] && has_relay_state relay1 streaming; }
wait_until 30 has_second_timeline || fail_setup "relay1 is not on timeline 2"
if is_control; then run_repair; fi
start_applier
wait_for_subscriber 30; echo "wait: exit code $?; $(print_status)"
query="SELECT string_agg(t::text, ' ' ORDER BY id) FROM t"
expected=$(run_sql "$STANDBY_PORT" "$query") actual=$(query_subscriber "$query")
has_state lost || [ "$actual" = "$expected" ] || record_fault "expected rows $expected or a lost slot, actual rows $actual"
exit_with_result
