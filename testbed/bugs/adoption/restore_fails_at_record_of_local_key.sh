#!/usr/bin/env bash
# Promise: D5 and docs/runbook.md: a subscriber can be restored from pg_dump, and goes on following the publisher's DDL.
# Trigger: a subscriber's table has a primary key that the publisher's lacks. It is resynchronized, dumped and restored. CONTROL=1 omits the resync.
# Expected: the restore succeeds, and a later column arrives.
# Actual: COPY of pgfanout.owned_objects fails with 'relation "public.event_pkey" does not exist', which loses all records of ownership.
# Cause: MarkLocalKeys (apply/store/localkeys.go) stores an index in a regclass column, and a restore creates indexes after it loads rows.
. "$(dirname "$0")/../lib.sh"
start_servers
query_subscriber "CREATE TABLE event (id int PRIMARY KEY)" || fail_setup "the subscriber's table"
query_publisher "CREATE TABLE event (id int); ALTER TABLE event REPLICA IDENTITY FULL; CREATE TABLE item (id int PRIMARY KEY)" \
  "INSERT INTO event VALUES (1); INSERT INTO item VALUES (1)" "CREATE PUBLICATION p FOR ALL TABLES" || fail_setup publication
start_replication
is_control || { "$PGFANOUT" resync s && wait_for_subscriber 30; } || fail_setup resync
stop_applier
"$PG_BIN/pg_dump" --clean --create "$(format_dsn "$SUBSCRIBER_PORT")" >dump.sql || fail_setup pg_dump
sed -i 's/^DROP DATABASE postgres/& WITH (FORCE)/' dump.sql
"$PG_BIN/psql" -qX "$(format_dsn "$SUBSCRIBER_PORT") dbname=template1" <dump.sql >/dev/null 2>restore.log
! grep -q ERROR restore.log || record_fault "the restore has failed: $(cat restore.log)"
start_applier
query_publisher "ALTER TABLE item ADD amount int DEFAULT 5" || fail_setup "ADD COLUMN"
wait_for_subscriber 15 && has_result "$SUBSCRIBER_PORT" "SELECT amount FROM item" 5 || record_fault "the column has not arrived: $(print_status)"
exit_with_result
