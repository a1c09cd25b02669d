#!/usr/bin/env bash
# Promise: D1 (renames follow), I2 (subscriber-only values never change), P1.
# Trigger: a subscriber is twice dumped and restored into a new cluster, as for two major upgrades, and a column is dropped in between. The publisher then
#   renames a later column, or with VARIANT=drop drops it. CONTROL=1 omits the first restore.
# Effect: the applier silently renames or drops the next column instead, which has subscriber-only values. `wait` succeeds.
# Cause: both restores give the table the same OID, so recorded_oid = table_oid (internal/apply/store/columns.go) accepts the attnums that the restore has shifted.
. "$(dirname "$0")/../lib.sh"
# move_subscriber FORMER_NAME NEW_NAME
move_subscriber() {
  stop_applier
  "$PG_BIN/pg_dump" -f dump.sql "$(format_dsn "$SUBSCRIBER_PORT")" && run_pg_ctl "$1" stop || fail_setup "dump of $1"
  start_server "$2" "$SUBSCRIBER_PORT"
  query_subscriber <dump.sql >/dev/null || fail_setup "restore into $2"
  start_applier
  wait_for_subscriber 20 || fail_setup "start on $2"
}
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, unused int, price int)"
query_subscriber "ALTER TABLE item ADD rating int DEFAULT 99"
query_publisher "INSERT INTO item VALUES (1, 0, 2)" "CREATE PUBLICATION p FOR TABLE item"
SUBSCRIPTION_KEYS='schema_changes = "all"' start_replication
server_name=subscriber
is_control || { move_subscriber subscriber first; server_name=first; }
query_publisher "UPDATE item SET unused = 1" "ALTER TABLE item DROP unused" && wait_for_subscriber 20 || fail_setup "DROP COLUMN"
move_subscriber "$server_name" second
if [ "${VARIANT:-}" = drop ]; then
  query_publisher "ALTER TABLE item DROP price"; expected='{"id":1,"rating":99}'
else
  query_publisher "ALTER TABLE item RENAME price TO amount"; expected='{"id":1,"amount":2,"rating":99}'
fi
apply_repair_sql
actual=$(query_subscriber "SELECT to_json(item) FROM item")
[ "$actual" = "$expected" ] || record_fault "item: expected $expected, actual $actual; $(print_status)"
exit_with_result
