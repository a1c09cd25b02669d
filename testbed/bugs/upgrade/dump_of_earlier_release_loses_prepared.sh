#!/usr/bin/env bash
# Promise: U1, R7, P3: data of an earlier release continues, and a restored subscriber receives its missing transactions again.
# Trigger: pg_dump reads a subscriber of release 0.3.0 while a transaction is prepared. The dump is restored after the upgrade.
#   CONTROL=1 uses the new release throughout.
# Expected: the transaction is prepared again and commits.
# Actual: conflict: "the prepared transaction was committed or rolled back manually on the subscriber".
# Cause: migration 006_table_files.sql inserts the marker 'recovery', and isRestoredSQL (store/crash.go) finds no marker 'xid N'.
. "$(dirname "$0")/../lib.sh"
start_servers
is_control && FIRST_RELEASE=$PGFANOUT || FIRST_RELEASE=${PGFANOUT_0_3_0:?}
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE parcel"
PGFANOUT=$FIRST_RELEASE start_replication
query_publisher "BEGIN; INSERT INTO parcel VALUES (1); PREPARE TRANSACTION 'g'" "INSERT INTO parcel VALUES (2)"
PGFANOUT=$FIRST_RELEASE wait_for_subscriber 10 || fail_setup prepare
"$PG_BIN/pg_dump" "$(format_dsn "$SUBSCRIBER_PORT")" >dump.sql || fail_setup pg_dump
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"
start_replication
stop_applier
query_publisher "COMMIT PREPARED 'g'"
run_pg_ctl subscriber stop
start_server restored "$SUBSCRIBER_PORT"
query_subscriber <dump.sql >/dev/null || fail_setup restore
start_applier
wait_for_subscriber 10 || record_fault "$(print_status)"
exit_with_result
