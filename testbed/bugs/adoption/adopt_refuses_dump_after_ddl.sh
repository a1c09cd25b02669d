#!/usr/bin/env bash
# Promise: A1: adopt continues from a restored dump without a copy, or names a remedy that works.
# Trigger: after the dump, the publisher creates a table in the slice. VARIANT=column adds a column, and VARIANT=swap publishes
#   a table and gives it the name of another. CONTROL=1 runs no DDL.
# Expected: adopt succeeds for the new table. It refuses the variants, whose rows it cannot compare, and advises resync.
# Actual: it refuses the new table too. For the swap it advises creating the table under its new name.
# Cause: compareRows (cli/adopt) refuses every skipped table, and resolveTargets discards the error of resolveBackupTargets.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY); CREATE TABLE green (id int PRIMARY KEY); INSERT INTO parcel VALUES (1); INSERT INTO green VALUES (2);
  CREATE PUBLICATION p FOR TABLE parcel"
printf '%s\n' "[publisher]" "dsn = \"$(format_dsn "$PUBLISHER_PORT")\"" "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" \
  'data_directory = "relay"' "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT")\"" >pgfanout.toml
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
wait_until 30 is_relay_streaming 2>/dev/null || fail_setup relay
"$PG_BIN/pg_dump" -t parcel -t green "$(format_dsn "$PUBLISHER_PORT")" | query_subscriber >/dev/null || fail_setup restore
lsn=$(query_publisher "SELECT pg_current_wal_lsn()")
swap_sql="ALTER TABLE parcel RENAME TO blue; ALTER TABLE green RENAME TO parcel"
is_control && VARIANT=none
case ${VARIANT:=table} in
  table) query_publisher "CREATE TABLE invoice AS SELECT 1 AS id; ALTER PUBLICATION p ADD TABLE invoice" ;;
  column) query_publisher "ALTER TABLE parcel ADD note text DEFAULT 'none'" ;;
  swap) query_publisher "ALTER PUBLICATION p ADD TABLE green" "$swap_sql" ;;
esac
if ! "$PGFANOUT" adopt s --lsn "$lsn" 2>adopt.log; then
  [[ $VARIANT = column || $VARIANT = swap ]] && grep "pgfanout resync s" adopt.log || { record_fault "$(cat adopt.log)"; exit_with_result; }
  [ "$VARIANT" != swap ] || query_subscriber "$swap_sql"
  "$PGFANOUT" resync s
fi
start_applier
if [ "$VARIANT" = column ] && wait_until 20 has_state blocked; then get_status_field failure.repair_sql | query_subscriber; fi
query_publisher "INSERT INTO parcel VALUES (3)"
wait_for_subscriber 30 && "$PGFANOUT" verify s || record_fault "the subscriber differs: $(print_status)"
exit_with_result
