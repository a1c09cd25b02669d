#!/usr/bin/env bash
# Promise: D1 (renames follow), D4 (no local object silently changes its meaning).
# Trigger: after `adopt`, or with VARIANT=restore after a dump and restore of the subscriber, and before the table's next row change, a migration gives
#   a column the name that another one releases in the same transaction. CONTROL=1 updates one row first.
# Effect: nothing is renamed, and a copy overwrites the columns by name. A view that both servers have silently returns other values than on the
#   publisher, and a stale column stays.
# Cause: RenameColumns (internal/apply/ddl/column.go) falls back to a copy if pgfanout.replicated_columns has no valid record; only a row change or a copy writes one.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, price int, price_gross int)" "CREATE VIEW prices (id, net, gross) AS TABLE t"
query_publisher "INSERT INTO t VALUES (1, 100, 119)" "CREATE PUBLICATION p FOR TABLE t"
start_subscription
if is_control; then query_publisher "UPDATE t SET price = price"; fi
query_publisher "ALTER TABLE t RENAME price TO price_net; ALTER TABLE t RENAME price_gross TO price" "INSERT INTO t VALUES (2, 200, 238)"
wait_for_subscriber 30 || record_fault "the migration does not arrive: $(print_status)"
expected=$(query_publisher "SELECT array_agg(prices ORDER BY id) FROM prices") actual=$(query_subscriber "SELECT array_agg(prices ORDER BY id) FROM prices")
[ "$actual" = "$expected" ] || record_fault "view prices: expected $expected, actual $actual"
exit_with_result
