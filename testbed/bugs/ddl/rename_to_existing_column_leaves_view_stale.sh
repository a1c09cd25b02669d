#!/usr/bin/env bash
# Promise: D1, D4: a rename follows, and DDL stops if a local object would go on reading a retired column.
# Trigger: both servers have the same table, of which a column list omits one column. The publisher drops that column and gives its name to
#   a published one, which a view of the subscriber reads. CONTROL=1 omits the unpublished column on the subscriber.
# Expected: the view has the publisher's values, or the subscription stops with repair SQL.
# Actual: the subscription streams, and the view silently has outdated values and NULL.
# Cause: RenameColumns in internal/apply/ddl/column.go copies the values into the existing column instead of renaming, and does not treat the former column as a dropped one.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE invoice (id int PRIMARY KEY, amount int, amount_cents int)" "CREATE VIEW report AS SELECT id, amount_cents FROM invoice"
! is_control || query_subscriber "ALTER TABLE invoice DROP amount"
query_publisher "INSERT INTO invoice VALUES (1, 1, 100)" "CREATE PUBLICATION p FOR TABLE invoice (id, amount_cents)"
start_replication
for statement in "ALTER TABLE invoice DROP amount" "ALTER TABLE invoice RENAME amount_cents TO amount" "UPDATE invoice SET amount = 150; INSERT INTO invoice VALUES (2, 200)"; do
  query_publisher "$statement" && wait_until 30 is_current_or_stopped 1 || fail_setup "$statement"
  if has_state blocked; then echo "explicit stop: $(print_status)"; exit_with_result; fi
done
expected=$(query_publisher "TABLE report ORDER BY id" | xargs) actual=$(query_subscriber "TABLE report ORDER BY id" | xargs)
[ "$actual" = "$expected" ] || record_fault "report: expected [$expected], actual [$actual]; verify: $("$PGFANOUT" verify --timeout 5s 2>&1 | tail -n 1); $(print_status)"
exit_with_result
