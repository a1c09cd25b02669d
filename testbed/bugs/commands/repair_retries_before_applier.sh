#!/usr/bin/env bash
# Promise: K7, I2: repair yields to the publisher's DDL, and then completes.
# Trigger: DDL interrupts a repair, and the applier needs 2 s to resume. CONTROL=1 does not pause the applier.
# Expected: repair compares both tables.
# Actual: it skips the altered table, and exits with 1.
# Cause: runFenced (cli/verify/stopped.go) fences the applier again after a fixed delay.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE first (id int PRIMARY KEY); CREATE TABLE second (id int PRIMARY KEY); INSERT INTO first VALUES (1); CREATE PUBLICATION p FOR TABLE first, second"
start_replication
query_subscriber "BEGIN; LOCK first; PREPARE TRANSACTION 'blocker'"
"$PGFANOUT" repair s & repair_pid=$!
wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'relation' AND query LIKE '%sha256%'" 1 || fail_setup "repair does not wait"
is_control || kill -STOP "$APPLIER_PID"
query_publisher "ALTER TABLE second ADD note text"
query_subscriber "ROLLBACK PREPARED 'blocker'"
sleep 2
kill -CONT "$APPLIER_PID"
wait "$repair_pid" || record_fault "repair failed"
exit_with_result
