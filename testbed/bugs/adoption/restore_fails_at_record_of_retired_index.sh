#!/usr/bin/env bash
# Promise: a subscriber's pg_dump can be restored, and its subscription continues.
# Trigger: the publisher drops a non-unique index, which the subscriber keeps. VARIANT=upgrade does that under 0.3.0. CONTROL=1 drops none.
# Expected: the dump is restored without an error.
# Actual: the rows of pgfanout.owned_objects are rejected.
# Cause: one of them has the index as a regclass, and a restore creates indexes after the rows.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, note text); CREATE INDEX by_note ON item (note)"
query_publisher "INSERT INTO item VALUES (1)" "CREATE PUBLICATION p FOR ALL TABLES" || fail_setup publication
[ "${VARIANT:-}" = upgrade ] && FIRST_RELEASE=${PGFANOUT_0_3_0:?} || FIRST_RELEASE=$PGFANOUT
PGFANOUT=$FIRST_RELEASE start_replication
is_control || { query_publisher "DROP INDEX by_note" && PGFANOUT=$FIRST_RELEASE wait_for_subscriber 30; } || fail_setup "DROP INDEX"
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"
start_replication
stop_applier
"$PG_BIN/pg_dump" --clean --create "$(format_dsn "$SUBSCRIBER_PORT")" >dump.sql || fail_setup pg_dump
sed -i 's/^DROP DATABASE postgres/& WITH (FORCE)/' dump.sql
"$PG_BIN/psql" -qX "$(format_dsn "$SUBSCRIBER_PORT") dbname=template1" <dump.sql >/dev/null 2>restore.log
! grep -q ERROR restore.log || record_fault "the restore has failed: $(cat restore.log)"
start_applier
query_publisher "ALTER TABLE item ADD amount int DEFAULT 5" || fail_setup "ADD COLUMN"
wait_for_subscriber 15 && has_result "$SUBSCRIBER_PORT" "SELECT amount FROM item" 5 || record_fault "the column has not arrived: $(print_status)"
exit_with_result
