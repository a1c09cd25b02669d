#!/usr/bin/env bash
# Promise: A3: sequences follow about each second.
# Trigger: the relay does not answer for about 2 s. CONTROL=1 omits that pause.
# Effect: rows arrive again at once and `wait` succeeds, but the sequences silently stand still for up to a minute.
# Cause: follower.followPublisher (internal/apply/monitor/metadatapoller.go) sleeps for 20 times the duration of its last round, and that
#   includes the time for which a request only awaited the relay.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id serial PRIMARY KEY)"
query_publisher "CREATE PUBLICATION p FOR TABLE t"
start_replication
has_sequence_value() { has_result "$SUBSCRIBER_PORT" "SELECT last_value >= $1 FROM t_id_seq" t; }
query_publisher "INSERT INTO t SELECT FROM generate_series(1, 100)"
wait_until 20 has_sequence_value 100 || fail_setup "the sequence does not follow"
if ! is_control; then
  kill -STOP "$RELAY_PID"
  wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_stat_activity WHERE query LIKE '%s.seqincrement%' AND state_change < now() - interval '1.3 s'" 1 ||
    fail_setup "no request for the sequences has waited for 1.3 s"
  kill -CONT "$RELAY_PID"
fi
query_publisher "INSERT INTO t SELECT FROM generate_series(1, 100)"
wait_for_subscriber 20 || fail_setup "rows after the pause"
wait_until 22 has_sequence_value 200 || record_fault "22 s after wait, last_value is $(query_subscriber "SELECT last_value FROM t_id_seq"), expected 200: $(print_status)"
exit_with_result
