#!/usr/bin/env bash
# Promise: I1: `streaming` and exit code 0 of `status` mean that rows arrive from the current publisher.
# Trigger: a partition separates the primary and the applier's relay from the standby and the other relay. The standby is promoted, and the former
#   primary still runs. The applier and `status` reach both relays. CONTROL=1 keeps the link between the relays. VARIANT=workaround stops relay2.
# Expected: the applier moves to relay1, or `status` reports the former primary. Actual: `status` shows `streaming` and exits 0, although it lists
#   relay1 on timeline 2 and relay2 on timeline 1. The subscriber gets no commit of the new primary, and applies later ones of the former.
# Cause: newSubscription and GetHealth (internal/cli/status/merge.go:81, report.go:83) do not compare the timeline of the slot's relay with those
#   of the others, as hasHistory (applied.go) does for `wait`. The applier does not compare relays while its stream is open.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
print_config 2 "$PUBLISHER_PORT $STANDBY_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
PEER_PORT=$((BASE_PORT + 21)) PEER_PROXY_PORT=$((BASE_PORT + 14))
print_config 2 "$PUBLISHER_PORT $PROXY_PORT" "$SUBSCRIBER_PORT" | sed "s/:$PEER_PORT/:$PEER_PROXY_PORT/" >relay2.toml
start_proxy "$PROXY_PORT" "$STANDBY_PORT"; link_pids=$!
start_proxy "$PEER_PROXY_PORT" "$PEER_PORT"; is_control || link_pids+=" $!"
start_relay relay1; wait_for_relay relay1
start_relay relay2 -c relay2.toml; wait_for_relay relay2
start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
[ "$(get_status_field relay)" = relay2 ] || fail_setup "the applier does not use relay2"
wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"; sleep 3; wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"
kill $link_pids; wait $link_pids 2>/dev/null
promote_standby "$STANDBY_PORT"
[ "${VARIANT:-}" != workaround ] || stop_relay relay2
run_sql "$STANDBY_PORT" "INSERT INTO t VALUES (1)"
if ! wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 1 && has_state streaming; then
  "$PGFANOUT" status >status.log; record_fault "the subscriber lacks a commit of the promoted publisher after 20 s, and status exits with code $?: $(print_status)"
  print_relays
  query_publisher "INSERT INTO t VALUES (-1)"
  wait_until 5 has_result "$SUBSCRIBER_PORT" "SELECT id FROM t" -1 && record_fault "the subscriber has applied a later commit of the former primary"
  wait_for_subscriber 3; echo "pgfanout wait: exit code $?"
fi
echo "rows on the subscriber: $(query_subscriber "SELECT id FROM t" | xargs)"
exit_with_result
