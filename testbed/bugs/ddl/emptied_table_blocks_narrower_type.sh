#!/usr/bin/env bash
# Promise: D1, D6 (a type change commits with its transaction's rows).
# Trigger: one transaction empties a table (TRUNCATE; VARIANT=delete: DELETE) and reduces a column's type modifier. CONTROL=1 inserts a row in between.
# Expected: the subscriber follows, as it does if the rewrite has a row.
# Actual: blocked with "has rows whose new values are unknown", without repair SQL. No row remains whose value could be unknown.
# Cause: internal/decode/catalog/rewrite.go:53 (markClassUpdate) starts an empty refill without the rewrittenClasses marker, so
#   internal/publication/refill.go:57 (awaitRefills) ignores it, and the conversion precedes the removal of the rows.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE rates (id int PRIMARY KEY, rate numeric(10,4))" "INSERT INTO rates VALUES (1, 1.2345)" "CREATE PUBLICATION p FOR TABLE rates" || fail_setup "schema"
start_replication
REMOVAL_SQL="TRUNCATE rates;"; [ "${VARIANT:-}" = delete ] && REMOVAL_SQL="DELETE FROM rates;"
is_control && REMOVAL_SQL+="INSERT INTO rates VALUES (3, 3);"
query_publisher "$REMOVAL_SQL ALTER TABLE rates ALTER rate TYPE numeric(10,2); INSERT INTO rates VALUES (2, 2.22)" || fail_setup "migration"
require_equal "SELECT * FROM rates ORDER BY 1"
exit_with_result
