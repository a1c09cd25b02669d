#!/usr/bin/env bash
# Promise: I1: a stall says why within 10 s. C2: the stream continues beside the copy of a new table. R4: a cut link costs only a retry.
# Trigger: during a long copy of an entering table, the network drops the packets of the connections that apply the stream.
#   VARIANT=pause stops their backends instead. CONTROL=1 omits the copy, so the applier finds the silence.
# Effect: no commit of any table arrives for as long as the copy lasts. The state is `copying` without an error, and `status` exits with 0.
# Cause: checkStall (internal/apply/monitor/silence.go) adds the backends whose COPY advances to workingPIDs, and takes any of those as work
#   of the stream.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE ticks (id int)" "CREATE TABLE t (id int PRIMARY KEY, note text)"
query_publisher "INSERT INTO t SELECT i, repeat('n', 1000) FROM generate_series(1, 100000) i" "CREATE PUBLICATION p FOR TABLE ticks"
SUBSCRIPTION_KEYS='max_copy_rate = "1MiB"' start_replication
while query_publisher "INSERT INTO ticks VALUES (1)"; do sleep 0.5; done 2>/dev/null &
if ! is_control; then
  query_publisher "ALTER PUBLICATION p ADD TABLE t"
  wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT count(*) > 0 FROM pg_stat_progress_copy" t || fail_setup "no backend runs COPY"
fi
has_more_ticks() { has_result "$SUBSCRIBER_PORT" "SELECT count(*) > $1 FROM ticks" t; }
wait_until 20 has_more_ticks "$(query_publisher "SELECT count(*) + 2 FROM ticks")" || fail_setup "the stream does not continue"
# A lock identifies the stream's backend.
PGAPPNAME=locker query_subscriber BEGIN "LOCK ticks IN SHARE MODE" "SELECT pg_sleep(60)" >/dev/null 2>&1 &
find_stream_backend() {
  backend=$(query_subscriber "SELECT pid, client_port FROM pg_stat_activity JOIN pg_locks USING (pid) WHERE NOT granted AND mode = 'RowExclusiveLock' LIMIT 1")
  [ -n "$backend" ]
}
wait_until 20 find_stream_backend || fail_setup "no backend writes ticks"
pid=${backend%|*} port=${backend#*|}
query_subscriber "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'locker'" >/dev/null
wait_until 20 has_more_ticks "$(query_publisher "SELECT count(*) FROM ticks")" || fail_setup "the stream does not continue after the lock"
has_no_error() { "$PGFANOUT" status s >/dev/null && [ -z "$(get_status_field error)" ]; }
wait_until 10 has_no_error || fail_setup "the status has an error before the fault"
if [ "${VARIANT:-}" = pause ]; then kill -STOP "$pid"; else
  nft "add table ip cut; add chain ip cut input { type filter hook input priority 0; }; add rule ip cut input tcp sport $port drop; add rule ip cut input tcp dport $port drop"
fi || fail_setup "silence backend $pid"
tick_count=$(query_publisher "SELECT count(*) + 10 FROM ticks") start_time=$SECONDS
has_reported_or_resumed() { ! has_no_error || has_more_ticks "$tick_count"; }
wait_until "${STALL_TIMEOUT:-35}" has_reported_or_resumed ||
  record_fault "rows of ticks: expected $(query_publisher "SELECT count(*) FROM ticks"), actual $(query_subscriber "SELECT count(*) FROM ticks")"
echo "$((SECONDS - start_time)) s after the fault: $(print_status)"
[ "${VARIANT:-}" != pause ] || kill -CONT "$pid"
exit_with_result
