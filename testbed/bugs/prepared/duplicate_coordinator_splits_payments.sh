#!/usr/bin/env bash
# Promise: the coordinator never ends a payment differently on its two databases (journal/decisions/coordinator.md).
# Trigger: a second coordinator starts on a copy of the data directory (a cloned machine, or a spare that was provisioned from
#   a backup) while the first runs. CONTROL=1 starts it on the same directory, which is refused.
# Expected: one of the two refuses to run or exits, and every payment has one outcome.
# Actual: both run. Each rolls back the other's payments as orphans, and the owner takes "does not exist" for a successful
#   COMMIT PREPARED. Payments are committed on one database only, and both processes exit with 0.
# Cause: testbed/coordinator/coordinator.go:122 locks only the local directory; recovery.go:56 treats every other run of the same
#   log ID as ended; participant.go:122 accepts SQLSTATE 42704 even at the first attempt of a commit.
. "$(dirname "$0")/../lib.sh"
start_payment_servers
run_recovery first || fail_setup "create the decision log"
cp -a first second
FLAGS=(--rate 600 --abort-share 0 --verdict-delay 1ms --verdict-delay-jitter 5ms)
start_coordinator first "${FLAGS[@]}"; FIRST_PID=$COORDINATOR_PID
wait_until 20 has_result "$LEDGER_PORT" "SELECT count(*) > 10 FROM ledger_entries" t || fail_setup "first payments"
if is_control; then start_coordinator first "${FLAGS[@]}"; else start_coordinator second "${FLAGS[@]}"; fi
SECOND_PID=$COORDINATOR_PID
has_one_coordinator() { has_exited "$FIRST_PID" || has_exited "$SECOND_PID"; }
wait_until 60 has_one_coordinator
kill "$FIRST_PID" 2>/dev/null; wait "$FIRST_PID"; echo "first coordinator: exit code $?"
sleep 2
kill "$SECOND_PID" 2>/dev/null; wait "$SECOND_PID"; echo "second coordinator: exit code $?"
check_atomicity "$PUBLISHER_PORT"
exit_with_result
