#!/usr/bin/env bash
# Promise: D6: a rewrite keeps retired values by key, and docs/schema-changes.md: those need no confirmation.
# Trigger: a table has a retired column, and the publisher has updated some rows. USING lower(code) then changes no key.
#   VARIANT=generated has no USING clause: it changes the key's collation and adds a stored generated column. CONTROL=1 drops no column.
# Expected: the rewrite follows, as under 0.3.0.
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
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM item WHERE code::int = former" 20000 || record_fault "retired values have left their keys"
exit_with_result
