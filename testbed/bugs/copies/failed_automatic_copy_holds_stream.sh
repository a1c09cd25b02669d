#!/usr/bin/env bash
# Promise: docs/runbook.md: if the copy of a rewritten table fails, the stream continues, and accept_table ends the stop.
# Trigger: the subscriber rewrites a table and rejects its copy, behind a pool of 6, for which the stream pauses during a copy.
#   A transaction that is in doubt commits during the pause, and another stays prepared. CONTROL=1 uses a pool of 20.
# Expected: the other table receives its rows, and wait succeeds after accept_table.
# Actual: the stream stays paused.
# Cause: the file check recognized its own pending copy by the mode, which the pause changes.
. "$(dirname "$0")/../lib.sh"
POOLER_PORT=$((BASE_PORT + 5))
start_servers
query_both "CREATE TABLE docks (id int PRIMARY KEY)" "CREATE TABLE gates (id int PRIMARY KEY)"
set_up_publisher "CREATE PUBLICATION p FOR TABLE docks, gates" "INSERT INTO docks VALUES (1), (2)"
POOL_SIZE=6; is_control && POOL_SIZE=20
echo '"postgres" ""' >users.txt
printf '%s\n' "[databases]" "postgres = host=127.0.0.1 port=$SUBSCRIBER_PORT" "[pgbouncer]" listen_addr=127.0.0.1 "listen_port=$POOLER_PORT" unix_socket_dir= \
  auth_type=trust auth_file=users.txt pool_mode=session "default_pool_size=$POOL_SIZE" >pgbouncer.ini
"${PGBOUNCER:-pgbouncer}" -u postgres pgbouncer.ini >pgbouncer.log 2>&1 &
wait_until 10 has_result "$POOLER_PORT" "SELECT 1" 1 2>/dev/null || fail_setup "start PgBouncer"
SUBSCRIBER_DSN=$(format_dsn "$POOLER_PORT") start_configured_replication 60
set_up_publisher "BEGIN; INSERT INTO gates VALUES (1); PREPARE TRANSACTION 'first'" "BEGIN; INSERT INTO gates VALUES (2); PREPARE TRANSACTION 'second'"
require_subscriber
hold_locks "$PUBLISHER_PORT" migration "LOCK docks" # delays the copy
set_up_subscriber "DELETE FROM docks WHERE id = 1; ALTER TABLE docks ALTER id TYPE bigint, ADD CHECK (id > 1)"
is_control || wait_until 60 has_log_line applier.log "the stream pauses for the copy" || fail_setup "the stream has not paused"
set_up_publisher "COMMIT PREPARED 'first'" "INSERT INTO gates VALUES (3)"
set_up_publisher "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'migration'"
has_failed_copy() { [[ $(get_status_field error) = *"its automatic copy has failed"* ]]; }
wait_until 60 has_failed_copy && wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT sum(id) FROM gates" 4 ||
  { record_fault "the stream has not continued: $(print_status)"; exit_with_result; }
expect_subscriber_rows "SELECT gid FROM pg_prepared_xacts" second
! wait_for_subscriber 2 || record_fault "wait succeeds without the copy"
set_up_subscriber "SELECT pgfanout.accept_table('docks')"
set_up_publisher "COMMIT PREPARED 'second'"
wait_until 30 wait_for_subscriber 5 || record_fault "accept_table has not ended the stop: $(print_status)"
expect_equal_rows "TABLE gates ORDER BY id"
exit_with_result
