#!/usr/bin/env bash
# Promise: C6 (subscriber-only values stay with their rows, or the copy stops), D13 (a new column stops if the subscriber has values under its name).
# Trigger: a resync skips a blue-green swap whose new table has a column with the name of a subscriber-only column. VARIANT=recreate drops the
#   table and creates it again instead. The other variants add the column by ALTER TABLE, after the publisher's dump and restore (restore), a
#   switch from a root to its leaves (leaves), or the replacement of the key column (key). CONTROL=1 only adds the column, which stops the copy.
# Effect: the copy silently overwrites the subscriber-only values with the publisher's. After a swap, the stream keeps them in the former table.
# Cause: requireNoOverwrittenColumn in internal/apply/alter/retirement.go returns early if the key is not recorded under the table's present OID, and
#   saveReusedTables in internal/apply/alter/binding.go saves only tables that were retired before the resync.
. "$(dirname "$0")/../lib.sh"
start_servers
table_sql="CREATE TABLE parcel (id int PRIMARY KEY, weight int)"
[ "${VARIANT:-}" != leaves ] || table_sql+=" PARTITION BY LIST (id); CREATE TABLE parcel_default PARTITION OF parcel DEFAULT"
query_both "$table_sql"
set_up_publisher "INSERT INTO parcel VALUES (1, 10)" "CREATE PUBLICATION p FOR TABLES IN SCHEMA public WITH (publish_via_partition_root)"
start_replication
set_up_subscriber "ALTER TABLE parcel ADD note text" "UPDATE parcel SET note = 'local_value'"
stop_applier
scenario=${VARIANT:-swap}; is_control && scenario=control
case $scenario in
  swap | recreate)
    removal_sql="ALTER TABLE parcel RENAME TO parcel_old"; [ "$scenario" = swap ] || removal_sql="DROP TABLE parcel"
    set_up_publisher "CREATE TABLE parcel_new (id int PRIMARY KEY, weight int, note text); INSERT INTO parcel_new TABLE parcel;
      $removal_sql; ALTER TABLE parcel_new RENAME TO parcel" ;;
  restore)
    stop_relay
    "$PG_BIN/pg_dump" -f dump.sql "$(format_dsn "$PUBLISHER_PORT")" && run_pg_ctl publisher stop && rm -rf publisher relay || fail_setup "dump the publisher"
    start_server publisher "$PUBLISHER_PORT"
    set_up_publisher <dump.sql >/dev/null
    start_relay; wait_until 30 is_ready_for_resync || fail_setup "start the relay" ;;
  leaves) set_up_publisher "ALTER PUBLICATION p SET (publish_via_partition_root = false)" ;;
  key) set_up_publisher "ALTER TABLE parcel DROP id, ADD id int PRIMARY KEY DEFAULT 1" ;;
esac
set_up_publisher "ALTER TABLE parcel ADD IF NOT EXISTS note text"
"$PGFANOUT" resync s || fail_setup resync
start_applier
wait_for_outcome
"$PG_BIN/pg_dump" -n public "$(format_dsn "$SUBSCRIBER_PORT")" >result.sql || fail_setup pg_dump
grep -q local_value result.sql || record_fault "no table of the subscriber has the value of the subscriber-only column: $(print_status)"
exit_with_result
