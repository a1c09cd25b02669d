#!/usr/bin/env bash
# Promise: the publisher releases the snapshots of a paused relay.
# Trigger: the relay is paused while the publisher sends it TOAST values that exceed the socket buffers. CONTROL=1 pauses an idle relay.
# Expected: no session of the relay has a snapshot after 45 s. Without the fix, one keeps its snapshot for as long as the pause lasts.
# Cause: neither statement_timeout nor idle_in_transaction_session_timeout interrupts a blocked send.
. "$(dirname "$0")/../lib.sh"
# The script's own network namespace gets buffers that are smaller than one batch of values.
echo "4096 16384 65536" | tee /proc/sys/net/ipv4/tcp_rmem >/proc/sys/net/ipv4/tcp_wmem || fail_setup "limit the socket buffers"
start_servers
query_both "CREATE TABLE t (id int, region int, body text, PRIMARY KEY (id, region)); ALTER TABLE t ALTER body SET STORAGE EXTERNAL"
set_up_publisher "CREATE PUBLICATION p FOR TABLE t WHERE (region = 0); INSERT INTO t SELECT id, 1, repeat('x', 1000000) FROM generate_series(1, 10) id" \
  "SELECT pg_switch_wal()" CHECKPOINT
start_configured_replication
SESSIONS="FROM pg_stat_activity WHERE application_name = 'pgfanout toast'"
wait_until 30 has_result "$PUBLISHER_PORT" "SELECT count(backend_xmin) $SESSIONS" 2 || fail_setup "the relay holds no snapshots"
pause_during_send() {
  set_up_publisher "DO 'BEGIN FOR i IN 1..10 LOOP UPDATE t SET region = region + 1; END LOOP; END'"
  kill -STOP "$RELAY_PID"; sleep 0.3
  has_result "$PUBLISHER_PORT" "SELECT count(*) $SESSIONS AND wait_event = 'ClientWrite'" 1 || { kill -CONT "$RELAY_PID"; return 1; }
}
if is_control; then kill -STOP "$RELAY_PID"; else wait_until 40 pause_during_send || fail_setup "no send has blocked"; fi
wait_until 45 has_result "$PUBLISHER_PORT" "SELECT count(backend_xmin) $SESSIONS" 0 ||
  record_fault "a snapshot remains: $(query_publisher "SELECT wait_event, now() - xact_start $SESSIONS")"
kill -CONT "$RELAY_PID"
require_subscriber
exit_with_result
