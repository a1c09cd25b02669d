#!/usr/bin/env bash
# Promise: P1, P3, I1, R9, B1: a prepared transaction survives restarts of the subscriber, and its commit delivers its rows.
# Trigger: a PostgreSQL 17 or 18 subscriber crashes near the end of a checkpoint while a transaction is in doubt. A client reads the table, and the
#   server is restarted once more before the verdict. CONTROL=1 crashes it after the checkpoint.
#   VARIANT=stopped_applier runs no applier between the two restarts.
# Expected: the subscriber has the row, or the subscription stops.
# Actual: the row is lost silently. The state is streaming, and wait exits with 0.
# Cause: as in subscriber_crash_in_checkpoint_loses_prepared.sh, PostgreSQL loses the transaction, and internal/apply/order/record.go:78 does not
#   notice. The reader marks its rows as aborted. The second restart restores the transaction from the remaining state file, with its locks and GID,
#   and the applier commits that. A fix that prepares it again must also expect this second transaction with the same GID.
. "$(dirname "$0")/../lib.sh"
# crash_in_checkpoint NAME PORT stops the server while a checkpoint writes pg_twophase, or in the control after that checkpoint, and restarts it.
# The empty prepared transactions only lengthen that step.
crash_in_checkpoint() {
  local checkpointer_pid index
  for index in $(seq 500); do echo "BEGIN; PREPARE TRANSACTION 'filler_$index';"; done | run_sql "$2" || fail_setup "filler transactions"
  checkpointer_pid=$(run_sql "$2" "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
  if is_control; then run_sql "$2" CHECKPOINT; else run_sql "$2" "SELECT pg_sleep(1)" CHECKPOINT >/dev/null 2>&1 & fi
  timeout 30 python3 -c 'import os, signal, sys, time
directory, pid = sys.argv[1], int(sys.argv[2])
while len(os.listdir(directory)) < 3: pass
while True:  # a partial state file (below 132 bytes) would prevent a later start
    os.kill(pid, signal.SIGSTOP); time.sleep(0.2)
    if all(entry.stat().st_size >= 132 for entry in os.scandir(directory)): break
    os.kill(pid, signal.SIGCONT); time.sleep(0.001)
os.kill(pid, signal.SIGKILL)' "$1/pg_twophase" "$checkpointer_pid" || fail_setup "no file in $1/pg_twophase"
  wait_until 30 grep -q "automatic recovery in progress" "$1.log" && wait_until 40 has_result "$2" "SELECT 1" 1 2>/dev/null || fail_setup "recovery of $1"
  run_sql "$2" "SELECT format('ROLLBACK PREPARED %L;', gid) FROM pg_prepared_xacts WHERE gid LIKE 'filler%'" | run_sql "$2"
  grep -m 1 "could not recover two-phase state" "$1.log"
}
start_server publisher "$PUBLISHER_PORT"; start_server subscriber "$SUBSCRIBER_PORT" fsync=on max_prepared_transactions=600
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
start_replication
query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'"
wait_for_subscriber 20 || fail_setup "PREPARE"
[ "${VARIANT:-}" != stopped_applier ] || stop_applier
crash_in_checkpoint subscriber "$SUBSCRIBER_PORT"
query_publisher "INSERT INTO t VALUES (2)"
[ "${VARIANT:-}" = stopped_applier ] || wait_for_subscriber 10
query_subscriber "TABLE t" >/dev/null
run_pg_ctl subscriber -m fast restart || fail_setup "restart the subscriber"
[ "${VARIANT:-}" != stopped_applier ] || start_applier
query_publisher "COMMIT PREPARED 'payment'"
wait_for_subscriber 10 # a batch directly after the verdict would check its marker, and might stop
query_publisher "INSERT INTO t VALUES (3)"
wait_for_subscriber 20; exit_code=$?
echo "wait: exit code $exit_code; $(print_status)"
[ "$exit_code" != 0 ] || has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 3 || record_fault "wait exited with 0, but the subscriber lacks the committed row"
exit_with_result
