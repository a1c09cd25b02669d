#!/usr/bin/env bash
# Promise: D2 and D6: a retired column keeps its values, and a rewrite keeps local values with their rows or stops.
# Trigger: Drop a column, then exchange the keys of otherwise equal rows with ALTER COLUMN TYPE ... USING. VARIANT=own_type keeps the type.
# Expected: the retired values follow their rows, as with UPDATE (the control), or they move to pgfanout.saved_rows.
# Actual: each row has the other's value.
# Cause: internal/apply/ddl/refill.go:101 (PlanPairing) requests no confirmation for retired columns.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, state text, note text)"
set_up_publisher "INSERT INTO t VALUES (1, 'open', 'initially 1'), (2, 'open', 'initially 2')" "CREATE PUBLICATION p FOR TABLE t"
start_replication
set_up_publisher "ALTER TABLE t DROP note"
[ "${VARIANT:-}" = own_type ] && KEY_TYPE=int || KEY_TYPE=bigint
if is_control; then set_up_publisher "UPDATE t SET id = -id" "UPDATE t SET id = 3 + id"; else set_up_publisher "ALTER TABLE t ALTER id TYPE $KEY_TYPE USING 3 - id"; fi
expect_no_stop
if is_control; then
  expect_subscriber_rows "SELECT id, note FROM t ORDER BY id" "1|initially 2 2|initially 1"
else
  expect_subscriber_rows "SELECT id, note FROM t ORDER BY id" "1| 2|"
  expect_subscriber_rows "SELECT row_text FROM pgfanout.saved_rows ORDER BY 1" '(1,open,"initially 1") (2,open,"initially 2")'
fi
exit_with_result
