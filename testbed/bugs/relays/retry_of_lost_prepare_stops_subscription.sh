#!/usr/bin/env bash
# Promise: P1, P3, B1, B6: a prepared transaction ends with the publisher's outcome across a publisher crash, and later commits arrive.
# Trigger: a PostgreSQL 17 or 18 publisher crashes near the end of a checkpoint and loses a prepared transaction. The coordinator repeats it at once,
#   under the same GID and with a new key, as from a sequence. CONTROL=1 crashes it after the checkpoint, and rolls the transaction back.
# Expected: the subscriber rolls back the lost transaction and applies the repeated one.
# Actual: it stays blocked at the second PREPARE with "transaction identifier is already in use".
# Cause: decodeRunningTransactions in internal/decode/outcome.go writes the rollback only at the next RUNNING_XACTS record, which follows the second
#   PREPARE. A PREPARE record with the same GID already proves that the first transaction has ended.
. "$(dirname "$0")/../lib.sh"
# crash_in_checkpoint NAME PORT stops the server while a checkpoint writes pg_twophase, or in the control after that checkpoint, and restarts it.
# The empty prepared transactions only lengthen that step.
crash_in_checkpoint() {
  local checkpointer_pid index
  for index in $(seq 2500); do echo "BEGIN; PREPARE TRANSACTION 'filler_$index';"; done | run_sql "$2" || fail_setup "filler transactions"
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
  is_control || grep -m 1 "could not recover two-phase state" "$1.log" || fail_setup "the checkpoint ended before the crash"
}
start_server publisher "$PUBLISHER_PORT" fsync=on max_prepared_transactions=2600; start_server subscriber "$SUBSCRIBER_PORT"
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
start_replication
query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'"
wait_for_subscriber 20 || fail_setup "PREPARE"
crash_in_checkpoint publisher "$PUBLISHER_PORT"
if is_control; then query_publisher "ROLLBACK PREPARED 'payment'"; fi
query_publisher "BEGIN; INSERT INTO t VALUES (5); PREPARE TRANSACTION 'payment'" "COMMIT PREPARED 'payment'" || fail_setup "repeat the transaction"
query_publisher CHECKPOINT "INSERT INTO t VALUES (2)"
wait_for_subscriber 40 || record_fault "wait failed: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 2 || record_fault "the subscriber lacks committed rows"
exit_with_result
