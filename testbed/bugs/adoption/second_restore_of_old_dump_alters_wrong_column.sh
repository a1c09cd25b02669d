#!/usr/bin/env bash
# Promise: D1 (renames follow), I2 (subscriber-only values never change), U1.
# Trigger: under 0.3.0 a subscriber is dumped and restored, a column is dropped, and it is dumped again. The present release starts on the restore
#   of that dump. The publisher then renames a later column, or with VARIANT=drop drops it. CONTROL=1 upgrades before the second dump.
#   VARIANT=data_only restores that dump's schema first, and its rows afterwards.
# Effect: the applier silently renames or drops the next column instead, which has subscriber-only values. `wait` succeeds.
# Cause: the dump lacks the row restoreMarkerNumber (internal/apply/store/droppedcolumns.go), and both restores give the table the same OID,
#   so the attnums that the restore has shifted count as valid.
. "$(dirname "$0")/../lib.sh"
# move_subscriber FORMER_NAME NEW_NAME
move_subscriber() {
  local flags=(); [ ! -e schema.sql ] || flags=(--data-only --disable-triggers)
  "$PG_BIN/pg_dump" "${flags[@]}" -f dump.sql "$(format_dsn "$SUBSCRIBER_PORT")" && run_pg_ctl "$1" stop || fail_setup "dump of $1"
  start_server "$2" "$SUBSCRIBER_PORT"
  [ ! -e schema.sql ] || query_subscriber <schema.sql >/dev/null || fail_setup "schema of $2"
  query_subscriber <dump.sql >/dev/null || fail_setup "restore into $2"
}
resume_applier() { start_applier; wait_for_subscriber 20 || fail_setup "start of the applier"; }
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, unused int, price int)"
query_subscriber "ALTER TABLE item ADD rating int DEFAULT 99"
query_publisher "INSERT INTO item VALUES (1, 0, 2)" "CREATE PUBLICATION p FOR TABLE item"
current_binary=$PGFANOUT PGFANOUT=${PGFANOUT_0_3_0:?}
SUBSCRIPTION_KEYS='schema_changes = "all"' start_replication
stop_applier; move_subscriber subscriber first; resume_applier
query_publisher "UPDATE item SET unused = 1" "ALTER TABLE item DROP unused" && wait_for_subscriber 20 || fail_setup "DROP COLUMN"
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"
PGFANOUT=$current_binary
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
! is_control || { resume_applier; stop_applier; }
[ "${VARIANT:-}" != data_only ] || "$PG_BIN/pg_dump" --schema-only -f schema.sql "$(format_dsn "$SUBSCRIBER_PORT")" || fail_setup "dump of the schema"
move_subscriber first second; resume_applier
if [ "${VARIANT:-}" = drop ]; then
  query_publisher "ALTER TABLE item DROP price"; expected='{"id":1,"rating":99}'
else
  query_publisher "ALTER TABLE item RENAME price TO amount"; expected='{"id":1,"amount":2,"rating":99}'
fi
exit_if_blocked
actual=$(query_subscriber "SELECT to_json(item) FROM item")
[ "$actual" = "$expected" ] || record_fault "item: expected $expected, actual $actual; $(print_status)"
exit_with_result
