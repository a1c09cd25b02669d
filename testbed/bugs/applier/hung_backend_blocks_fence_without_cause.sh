#!/usr/bin/env bash
# Promise: I1, K14: whatever makes no progress says why within 10 s.
# Trigger: one backend of the applier hangs on the subscriber (here by SIGSTOP), and the applier is restarted. CONTROL=1 pauses no backend.
# Expected: `status` or the log names the process that does not exit. Actual: "the applier is connecting" and no log line for 30 s, then
#   "timeout: context already done: context deadline exceeded", although the subscriber answers every query.
# Cause: Fence (internal/apply/store/fence.go:74) polls pg_try_advisory_lock until controlTimeout, and its error names nothing. It never waits for
#   a lock, so stallWatcher (internal/apply/locks/stall.go) finds no cause either.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
start_replication
backend_pid=$(query_subscriber "SELECT max(pid) FROM pg_locks WHERE locktype = 'advisory' AND mode = 'ShareLock' AND granted")
[ -n "$backend_pid" ] || fail_setup "no backend holds the fence lock"
is_control || kill -STOP "$backend_pid"
stop_applier; start_applier
query_publisher "INSERT INTO t VALUES (1)"
if ! wait_for_subscriber 15 && ! { get_status_field error; cat applier.log; } | grep -qE "process(es)? .*\b$backend_pid\b"; then
  record_fault "after 15 s nothing names process $backend_pid: $(print_status)"
fi
is_control || kill -CONT "$backend_pid"
wait_for_subscriber 30 || fail_setup "the stream does not resume after the backend has exited"
exit_with_result
