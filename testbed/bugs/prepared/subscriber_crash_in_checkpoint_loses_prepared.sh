#!/usr/bin/env bash
# Promise: P3, B1, P1, I1: a prepared transaction survives a crash of the subscriber and ends with the publisher's outcome.
# Trigger: a PostgreSQL 17 or 18 subscriber crashes near the end of a checkpoint, after that has written pg_twophase, while a transaction is in doubt.
#   First seen on two subscribers of a power loss campaign. CONTROL=1 crashes it after the checkpoint.
# Expected: the applier prepares the transaction again, from the PREPARE that the relay retains, and commits it.
# Actual: later commits apply without it while status shows streaming and prepared_count 1, and wait exits with 0. Its COMMIT PREPARED is then a
#   permanent conflict, "committed or rolled back manually". repair refuses, and the suggested skip discards a committed transaction.
# Cause: PostgreSQL (17.10, 18.6; not 15 or 16) loses the transaction in crash recovery: it fails to remove the "future" state file, and then ignores
#   the PREPARE record. internal/apply/order/record.go:78 takes every tracked transaction as prepared, and recovery.go:120 does not compare that with
#   the subscriber. No record tells a loss in a crash from a manual rollback. The state file remains, and restores the transaction at a later restart.
. "$(dirname "$0")/../lib.sh"
start_server publisher "$PUBLISHER_PORT"; start_server subscriber "$SUBSCRIBER_PORT" fsync=on
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
start_replication
query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'"
wait_for_subscriber 20 || fail_setup "PREPARE"
crash_in_checkpoint subscriber "$SUBSCRIBER_PORT"
query_publisher "INSERT INTO t VALUES (2)"
if wait_for_subscriber 20 && ! has_result "$SUBSCRIBER_PORT" "SELECT gid FROM pg_prepared_xacts" payment; then
  record_fault "wait exited with 0, but GID payment is not prepared: $(print_status)"
fi
query_publisher "COMMIT PREPARED 'payment'"
wait_for_subscriber 15 || { record_fault "wait failed: $(print_status)"; "$PGFANOUT" repair s; }
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 2 || record_fault "the subscriber lacks the row of the committed transaction"
exit_with_result
