#!/usr/bin/env bash
# Promise: C2 (the stream continues beside the copy of a new table), I1 (a reported stall is real).
# Trigger: a keyless table is copied through a local TCP proxy over a healthy link of 4 Mbit/s, and one transaction updates 2 MB of another table.
#   The stream's connection shares the link with the 16 of the copy. CONTROL=1 uses one connection for the copy.
# Expected: the UPDATE arrives, and the copy continues.
# Actual: the applier reports "silent for 10s" and ends its session, and the copy starts again from its first row.
# Cause: checkStall (internal/apply/monitor/silence.go) no longer counts a copy's progress for the stream. Socket buffers hide the progress of the stream's
#   own write, and only COPY has a count of received bytes. The timeout returns to 10 s at each new position.
. "$(dirname "$0")/../lib.sh"
PROXY_PORT=$((BASE_PORT + 4))
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, note text)" "CREATE TABLE event (id int, note text); ALTER TABLE event REPLICA IDENTITY FULL"
query_publisher "INSERT INTO event SELECT i, repeat('n', 1000) FROM generate_series(1, 200000) i" "INSERT INTO item SELECT generate_series(1, 2000)" \
  "CREATE PUBLICATION p FOR TABLE item" ANALYZE || fail_setup schema
ip link set lo mtu 1500 gso_max_segs 1 || fail_setup "set the MTU"
socat "TCP-LISTEN:$PROXY_PORT,fork,reuseaddr,nodelay,backlog=100" "TCP:127.0.0.1:$SUBSCRIBER_PORT,nodelay" 2>/dev/null &
wait_until 10 has_result "$PROXY_PORT" "SELECT 1" 1 2>/dev/null || fail_setup "start the proxy"
! is_control || SUBSCRIPTION_KEYS='max_copy_connections = 1'
SUBSCRIBER_PORT=$PROXY_PORT start_replication
tc -batch - <<TC || fail_setup "limit the rate"
qdisc add dev lo root handle 1: htb default 2
class add dev lo parent 1: classid 1:1 htb rate 4mbit quantum 1500
class add dev lo parent 1: classid 1:2 htb rate 10gbit quantum 60000
qdisc add dev lo parent 1:1 pfifo limit 200
filter add dev lo parent 1: protocol ip u32 match ip dport $SUBSCRIBER_PORT 0xffff flowid 1:1
TC
query_publisher "ALTER PUBLICATION p ADD TABLE event"
get_sent_size() { tc -s class show dev lo classid 1:1 | awk '/Sent/ { print $2; exit }'; }
has_started_copy() { [ "$(get_sent_size)" -gt 2000000 ]; }
wait_until 30 has_started_copy || fail_setup "the copy has no progress: $(print_status)"
query_publisher "UPDATE item SET note = repeat('u', 1000)" || fail_setup UPDATE
has_reported_silence() { grep -q "has been silent" applier.log; }
has_applied_or_restarted() { has_reported_silence || has_result "$SUBSCRIBER_PORT" "SELECT count(note) FROM item" 2000; }
wait_until 60 has_applied_or_restarted || fail_setup "the UPDATE does not arrive: $(print_status)"
! has_reported_silence || record_fault "$(grep -m 1 "has been silent" applier.log)"
tc qdisc del dev lo root
! has_reported_silence || { sleep 4; grep "staging tables" applier.log | tail -n 2; }
exit_with_result
