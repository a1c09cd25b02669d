#!/usr/bin/env bash
# Promise: I1: whatever makes no progress says why within 10 s. R4, C3: a cut link costs only a retry, and the copy resumes.
# Trigger: a table enters the publication while another one receives commits. The network drops the packets of one connection that
#   writes the staging table. VARIANT=pause stops its backend instead. CONTROL=1 omits the commits, so the applier finds the silence.
# Effect: the subscription stays `copying` without an error or further rows, and `status` exits with 0. The table stays empty and the
#   slot's restart_lsn stands still until TCP gives up after about 15 minutes, or with a stopped backend forever.
# Cause: monitor.checkStall (internal/apply/monitor/monitor.go) and stallWatcher.watchProgress (internal/apply/locks/stall.go) look at the responses and the
#   position of the whole session, which the stream keeps advancing. Only the monitor's connection has a TCP_USER_TIMEOUT.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE ticks (id int)" "CREATE TABLE t (id int PRIMARY KEY, note text)"
query_publisher "INSERT INTO t SELECT i, repeat('n', 200) FROM generate_series(1, 100000) i" "CREATE PUBLICATION p FOR TABLE ticks"
SUBSCRIPTION_KEYS='max_copy_rate = "4MiB"' start_replication
is_control || { while query_publisher "INSERT INTO ticks VALUES (1)"; do sleep 0.5; done 2>/dev/null & }
query_publisher "ALTER PUBLICATION p ADD TABLE t"
# The applier is paused while a backend awaits further rows, so it has unacknowledged data afterwards.
find_copy_backend() {
  kill -STOP "$APPLIER_PID"
  backend=$(query_subscriber "SELECT pid, client_port FROM pg_stat_activity WHERE query LIKE 'COPY%' AND state = 'active' AND wait_event = 'ClientRead' LIMIT 1")
  [ -n "$backend" ] || ! kill -CONT "$APPLIER_PID"
}
wait_until 20 find_copy_backend || fail_setup "no backend runs COPY"
pid=${backend%|*} port=${backend#*|}
if [ "${VARIANT:-}" = pause ]; then kill -STOP "$pid"; else
  nft "add table ip cut; add chain ip cut input { type filter hook input priority 0; }; add rule ip cut input tcp sport $port drop; add rule ip cut input tcp dport $port drop"
fi || fail_setup "silence backend $pid"
kill -CONT "$APPLIER_PID"
has_left_copying() { [ "$(print_status | jq -r '.state + .error')" != copying ]; }
wait_until 35 has_left_copying || record_fault "35 s after the fault of a copy that takes 6 s: $(print_status), table t has $(query_subscriber "SELECT count(*) FROM t") rows"
[ "${VARIANT:-}" != pause ] || kill -CONT "$pid"
[ "$FAULT_COUNT" != 0 ] || wait_until 120 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 100000 || record_fault "the copy has not resumed: $(print_status)"
exit_with_result
