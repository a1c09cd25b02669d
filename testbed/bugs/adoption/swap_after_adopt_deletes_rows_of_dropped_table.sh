#!/usr/bin/env bash
# Promise: D2 (a dropped table keeps its rows, as NAME_retired_N once its name is reused).
# Trigger: after `adopt`, and before the table's next row change, the publisher drops it and renames a loaded table to its name, as in a
#   blue-green reload. CONTROL=1 updates one row first.
# Effect: the automatic copy silently deletes the dropped table's rows; there is no NAME_retired_N.
# Cause: `adopt` records no publisher OID, so Table.Follows (internal/apply/ddl/table.go) takes the successor for the same table.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, note text)"
query_publisher "INSERT INTO t VALUES (1, 'former_value')" "CREATE PUBLICATION p FOR TABLE t"
start_subscription
if is_control; then query_publisher "UPDATE t SET note = note"; fi
query_publisher "CREATE TABLE successor (LIKE t INCLUDING ALL); INSERT INTO successor VALUES (2, 'new')" \
  "DROP TABLE t; ALTER TABLE successor RENAME TO t; ALTER PUBLICATION p ADD TABLE t"
wait_for_subscriber 30 || print_status
"$PG_BIN/pg_dump" -n public "$(format_dsn "$SUBSCRIBER_PORT")" >result.sql || fail_setup "pg_dump"
grep -q former_value result.sql || record_fault "no table of the subscriber has the row of the dropped table"
exit_with_result
