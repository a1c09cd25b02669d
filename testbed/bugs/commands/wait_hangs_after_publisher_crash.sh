#!/usr/bin/env bash
# Promise: K4, I1: `wait` ends when the subscriber has everything that the publisher had committed.
# Trigger: the publisher crashes just after `wait` has read its position, while an open transaction has unflushed WAL. It is idle after its recovery.
#   wal_writer_delay = 10s only widens the window. The control flushes the WAL before the crash.
# Expected: `wait` exits with 0 once the subscriber is current, or fails at once and names the restart.
# Actual: it waits for an LSN that no longer exists, forever without --timeout, while a second `wait` exits with 0.
# Cause: the transaction of ReadCurrentLSN (internal/cli/published/published.go:92) writes no WAL before its commit, so PostgreSQL does not flush it.
. "$(dirname "$0")/../lib.sh"
start_servers fsync=on
query_both "CREATE TABLE t (id int PRIMARY KEY, value bytea)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
start_replication
query_publisher "ALTER SYSTEM SET wal_writer_delay = '${WAL_WRITER_DELAY:-10s}'" "SELECT pg_reload_conf()" "INSERT INTO t VALUES (0)" "SELECT pg_sleep(1)" >/dev/null
query_publisher BEGIN "$(format_insert t 1 500)" "SELECT 'inserted'" "SELECT pg_sleep(100)" >session.log 2>&1 &
until [ -s session.log ]; do sleep 0.005; done
get_insert_lsn="SELECT pg_current_wal_insert_lsn()"
earlier_lsn=$(query_publisher "$get_insert_lsn")
"$PGFANOUT" wait --timeout 40s >first_wait.log 2>&1 & wait_pid=$!
while has_result "$PUBLISHER_PORT" "$get_insert_lsn" "$earlier_lsn" && kill -0 "$wait_pid" 2>/dev/null; do :; done
if is_control; then query_publisher "INSERT INTO t VALUES (-1)"; fi
run_pg_ctl publisher -m immediate stop; : >publisher/postgresql.auto.conf
run_pg_ctl publisher start || fail_setup "restart the publisher"
wait_for_subscriber 25 || fail_setup "second wait"
wait "$wait_pid" || ! grep -e --timeout first_wait.log || record_fault "the first wait timed out, although a later one succeeded: $(cat wait.log)"
exit_with_result
