#!/usr/bin/env bash
# Promise: C2 (the stream continues beside the copy of a new table), I1 (a reported stall is real).
# Trigger: a keyless table is copied through a local TCP proxy over a healthy link of 12 Mbit/s. Each of the 16 connections gets about 900 KiB
#   in 10 s. With VARIANT=busy another table receives commits, and only some runs fail. CONTROL=1 uses one connection.
# Expected: the copy continues.
# Actual: the applier reports "silent for 10s" and ends its session, and the copy starts again from its first row.
# Cause: checkStall in internal/apply/monitor/silence.go counts only a returning Write as the progress of a staging writer. A blocked Write returns
#   when a third of the socket's buffer, of up to 4 MiB, is free, while the backend consumes rows all the time.
. "$(dirname "$0")/../lib.sh"
PROXY_PORT=$((BASE_PORT + 4))
start_servers
query_both "CREATE TABLE ticks (id int)" "CREATE TABLE t (id int, note text); ALTER TABLE t REPLICA IDENTITY FULL"
query_publisher "INSERT INTO t SELECT i, repeat('n', 1000) FROM generate_series(1, 200000) i" "CREATE PUBLICATION p FOR TABLE ticks" ANALYZE
ip link set lo mtu 1500 gso_max_segs 1 || fail_setup "set the MTU"
socat "TCP-LISTEN:$PROXY_PORT,fork,reuseaddr,nodelay,backlog=100" "TCP:127.0.0.1:$SUBSCRIBER_PORT,nodelay" 2>/dev/null &
wait_until 10 has_result "$PROXY_PORT" "SELECT 1" 1 2>/dev/null || fail_setup "start the proxy"
! is_control || SUBSCRIPTION_KEYS='max_copy_connections = 1'
SUBSCRIBER_PORT=$PROXY_PORT start_replication
tc -batch - <<TC || fail_setup "limit the rate"
qdisc add dev lo root handle 1: htb default 2
class add dev lo parent 1: classid 1:1 htb rate 12mbit quantum 1500
class add dev lo parent 1: classid 1:2 htb rate 10gbit quantum 60000
qdisc add dev lo parent 1:1 pfifo limit 200
filter add dev lo parent 1: protocol ip u32 match ip dport $SUBSCRIBER_PORT 0xffff flowid 1:1
TC
[ "${VARIANT:-}" != busy ] || { while query_publisher "INSERT INTO ticks VALUES (1)"; do sleep 0.5; done 2>/dev/null & }
query_publisher "ALTER PUBLICATION p ADD TABLE t"
has_reported_silence() { grep -q "has been silent" applier.log; }
has_sent_enough_or_restarted() { has_reported_silence || [ "$(tc -s class show dev lo classid 1:1 | awk '/Sent/ { print $2; exit }')" -gt 80000000 ]; }
wait_until 70 has_sent_enough_or_restarted || fail_setup "the copy has no progress: $(print_status)"
! has_reported_silence || record_fault "$(grep -m 1 "has been silent" applier.log)"
tc qdisc del dev lo root
exit_with_result
