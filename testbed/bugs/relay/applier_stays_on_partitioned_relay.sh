#!/usr/bin/env bash
# Promise: R12, R4: an applier leaves a relay that is cut off from the publisher once another relay is ahead.
# Trigger: relay2 loses its link to the publisher while the subscriber has a backlog. The applier works off a part of it on relay1, which deletes
#   a segment, and is then restarted. A conflict marks that point in the backlog. CONTROL=1 uses a segment_size at which nothing is deleted.
# Expected: the applier continues on relay1. Actual: it stays on relay2 for as long as the partition lasts, and receives no later commit.
# Cause: checkPreferredRelay (internal/relay/streams.go:151-153) compares the peer's floor with restart_lsn from the relay's own copy of the slots,
#   which is outdated while it cannot reach the publisher, instead of with the position of the stream.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (value text)" "CREATE TABLE u (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t, u"
is_control || RELAY_KEYS='segment_size = "1MiB"'
print_config 2 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
print_config 2 "$PROXY_PORT" "$SUBSCRIBER_PORT" >relay2.toml
start_proxy "$PROXY_PORT" "$PUBLISHER_PORT"
start_relay relay1; wait_for_relay relay1
start_relay relay2 -c relay2.toml; wait_for_relay relay2
start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
stop_applier
initial_floor_lsn=$(get_relay_field relay1 floor_lsn)
for _ in 1 2 3 4 5 6; do insert_random_rows "$PUBLISHER_PORT" t 1000; done
query_both "INSERT INTO u VALUES (1)"
end_lsn=$(query_publisher "SELECT pg_current_wal_lsn()")
has_backlog() { has_result "$PUBLISHER_PORT" "SELECT '$(get_relay_field relay2 end_lsn)'::pg_lsn >= '$end_lsn'" t; }
wait_until 30 has_backlog || fail_setup "backlog on relay2"

kill "$PROXY_PID"; wait "$PROXY_PID" 2>/dev/null
query_publisher "INSERT INTO u VALUES (2)"; sleep 3
start_applier
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 6000 || fail_setup "first part of the backlog"
has_higher_floor() { [ "$(get_relay_field relay1 floor_lsn)" != "$initial_floor_lsn" ]; }
wait_until 15 has_higher_floor
stop_applier; query_subscriber "DELETE FROM u"; start_applier
wait_for_subscriber 30 || { record_fault "the subscriber lacks a commit after 30 s: $(print_status | cut -c1-200)"; print_relays | cut -c1-120; }
exit_with_result
