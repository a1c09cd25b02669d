#!/usr/bin/env bash
# Promise: a superseded coordinator exits (journal/bugs/coordinator-copied-log.md).
# Trigger: a coordinator starts on a copy of the data directory while the first, in its recovery, waits for a backend of its crashed
#   run to exit. That backend is paused for 2 s, as by a slow disk. CONTROL=1 does not pause it.
# Expected: the first exits, and the second runs undisturbed.
# Actual: the first never exits, and terminates every publisher backend of its successors about once a second.
# Cause: testbed/coordinator/recovery.go retries publisher.terminateOtherRuns until no other run has a backend, and does not
#   check the fence meanwhile.
. "$(dirname "$0")/../lib.sh"
start_payment_servers
FLAGS=(--rate 200 --verdict-delay 5ms)
start_coordinator first "${FLAGS[@]}"
wait_until 20 has_result "$LEDGER_PORT" "SELECT count(*) > 10 FROM ledger_entries" t 2>/dev/null || fail_setup "first payments"
kill -STOP "$COORDINATOR_PID"; sleep 0.2
BACKEND_PID=$(query_publisher "SELECT min(pid) FROM pg_stat_activity WHERE application_name LIKE 'payments:%'")
is_control || kill -STOP "$BACKEND_PID"
kill_process "$COORDINATOR_PID"
cp -a first second
start_coordinator first "${FLAGS[@]}"; FIRST_PID=$COORDINATOR_PID
sleep 1.7
start_coordinator second "${FLAGS[@]}"; SECOND_PID=$COORDINATOR_PID
sleep 0.3
is_control || kill -CONT "$BACKEND_PID"

has_one_coordinator() { has_exited "$FIRST_PID" || has_exited "$SECOND_PID"; }
wait_until 20 has_one_coordinator || record_fault "both coordinators run after 20 s, and $(grep -c 'terminating connection' publisher.log) publisher backends were terminated"
exit_with_result
