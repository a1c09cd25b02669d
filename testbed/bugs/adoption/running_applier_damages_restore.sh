#!/usr/bin/env bash
# Promise: I2, R7, P3: an applier does not disturb other sessions, and a restored subscriber receives its missing transactions again.
# Trigger: a subscriber's server is replaced with an empty one while its applier retries. psql then restores a dump that was taken
#   while a transaction was prepared. CONTROL=1 stops the applier first.
# Expected: the restore succeeds, and the subscription continues after "correct that and start the applier", as the status advises.
# Actual: the applier has created the schema pgfanout in the database that it refuses, so the restore has errors, and would fail with
#   --single-transaction. The subscription then has the conflict "the prepared transaction was committed or rolled back manually".
# Cause: the applier migrates and writes unlogged_markers before the relay has accepted its lack of a position. The dump's markers
#   are rejected as duplicates, so isRestoredSQL (store/crash.go) is false.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE parcel"
start_replication
query_publisher "BEGIN; INSERT INTO parcel VALUES (1); PREPARE TRANSACTION 'g'" "INSERT INTO parcel VALUES (2)"
wait_for_subscriber 10 || fail_setup prepare
"$PG_BIN/pg_dump" "$(format_dsn "$SUBSCRIBER_PORT")" >dump.sql || fail_setup pg_dump
is_control && stop_applier
run_pg_ctl subscriber -m immediate stop
start_server restored "$SUBSCRIBER_PORT"
has_applier_exited() { ! kill -0 "$APPLIER_PID" 2>/dev/null; }
wait_until 20 has_applier_exited || stop_applier
"$PG_BIN/psql" -X -q "$(format_dsn "$SUBSCRIBER_PORT")" <dump.sql >/dev/null 2>restore.log
grep -q ERROR restore.log && record_fault "errors of the restore: $(grep -c ERROR restore.log)"
query_publisher "COMMIT PREPARED 'g'"
start_applier
wait_until 12 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM parcel" 2 || record_fault "$(print_status)"
exit_with_result
