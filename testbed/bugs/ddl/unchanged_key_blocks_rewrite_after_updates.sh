#!/usr/bin/env bash
# Promise: D6: a rewrite keeps or saves retired values, and docs/schema-changes.md: those need no confirmation.
# Trigger: a table has a retired column, and the publisher has updated some rows. USING lower(code) then changes no key.
#   VARIANT=generated has no USING clause: it changes the key's collation and adds a stored generated column. CONTROL=1 drops no column.
# Expected: the rewrite follows. WAL shows neither variant's USING clause, so every value is saved with its key, and no row has another's value.
# Actual: blocked until the operator confirms that no key was exchanged.
# Cause: FormatInsertion (apply/ddl/refill.go) takes another physical order for an exchange, although applied UPDATEs alone cause that.
#   hasComputedKey also ignores a new unpublished column as the cause of the rewrite.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE item (code text PRIMARY KEY, state int, former int)" "INSERT INTO item SELECT n, 0, n FROM generate_series(1, 20000) n" \
  "CREATE PUBLICATION p FOR TABLE item" || fail_setup publication
start_replication
is_control || query_publisher "ALTER TABLE item DROP former" || fail_setup "DROP COLUMN"
CLAUSE="USING lower(code)"
[ "${VARIANT:-}" != generated ] || CLAUSE='COLLATE "C", ADD is_open bool GENERATED ALWAYS AS (state = 0) STORED'
query_publisher "UPDATE item SET state = 1 WHERE code::int % 7 = 0" "UPDATE item SET state = 1 WHERE code::int % 3 = 0" \
  "ALTER TABLE item ALTER code TYPE text $CLAUSE" || fail_setup migration
wait_for_subscriber 20 || record_fault "stopped at a rewrite that changes no key: $(print_status)"
expect_subscriber_rows "SELECT count(*), count(DISTINCT former) FILTER (WHERE code::int = former) FROM (SELECT code, former FROM item WHERE former IS NOT NULL
  UNION ALL SELECT code, former FROM pgfanout.saved_rows, pgfanout.parse_saved_row(column_names, row_text, NULL::item)) versions" "20000|20000"
exit_with_result
