#!/usr/bin/env bash
# Promise: C6 (subscriber-only values stay with their rows, or the copy stops), D13 (a new column stops if the subscriber has values under its name).
# Trigger: a resync skips a blue-green swap whose new table has a column with the name of a subscriber-only column. VARIANT=recreate drops the
#   table and creates it again instead. CONTROL=1 adds that column by ALTER TABLE, which stops the copy.
# Effect: the copy silently overwrites the subscriber-only values with the publisher's. Without the resync, the stream keeps them in the former table.
# Cause: requireNoOverwrittenColumn in internal/apply/retirement.go returns early because no column is recorded under the new table's OID, and
#   saveReusedTables in internal/apply/binding.go saves only tables that were retired before the resync.
. "$(dirname "$0")/../known/lib.sh"
start_servers
query_both "CREATE TABLE parcel (id int PRIMARY KEY, weight int)"
set_up_publisher "INSERT INTO parcel VALUES (1, 10)" "CREATE PUBLICATION p FOR TABLES IN SCHEMA public"
start_replication
set_up_subscriber "ALTER TABLE parcel ADD note text" "UPDATE parcel SET note = 'local_value'"
stop_applier
removal_sql="ALTER TABLE parcel RENAME TO parcel_old"; [ "${VARIANT:-}" != recreate ] || removal_sql="DROP TABLE parcel"
if is_control; then
  set_up_publisher "ALTER TABLE parcel ADD note text"
else
  set_up_publisher "CREATE TABLE parcel_new (id int PRIMARY KEY, weight int, note text); INSERT INTO parcel_new TABLE parcel;
    $removal_sql; ALTER TABLE parcel_new RENAME TO parcel"
fi
"$PGFANOUT" resync s || fail_setup resync
start_applier
wait_for_outcome
"$PG_BIN/pg_dump" -n public "$(format_dsn "$SUBSCRIBER_PORT")" >result.sql || fail_setup pg_dump
grep -q local_value result.sql || record_fault "no table of the subscriber has the value of the subscriber-only column: $(print_status)"
exit_with_result
