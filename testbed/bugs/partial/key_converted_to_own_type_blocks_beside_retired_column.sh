#!/usr/bin/env bash
# Promise: D2, D6: a rewrite follows, and a retired column keeps its values by key.
# Trigger: the publisher drops a column, and later normalizes the key with ALTER COLUMN TYPE ... USING, which changes no value.
#   VARIANT=restated names the key's type without USING while it widens another column. CONTROL=1 drops no column.
# Expected: the table follows, as with 0.3.0.
# Actual: blocked with "may have exchanged the keys".
# Cause: hasComputedKey in PlanPairing (internal/apply/ddl/refill.go) requires a confirmation for retired values.
. "$(dirname "$0")/../known/lib.sh"
start_servers
query_both "CREATE TABLE account (email text PRIMARY KEY, amount int, note text)"
set_up_publisher "INSERT INTO account VALUES ('ann', 1, 'a'), ('bob', 1, 'b')" "CREATE PUBLICATION p FOR TABLE account"
start_replication
is_control || set_up_publisher "ALTER TABLE account DROP note"
if [ "${VARIANT:-}" = restated ]; then
  set_up_publisher "ALTER TABLE account ALTER email TYPE text, ALTER amount TYPE bigint"
else
  set_up_publisher "ALTER TABLE account ALTER email TYPE text USING lower(email)"
fi
expect_no_stop
expect_subscriber_rows "SELECT email, note FROM account ORDER BY 1" "ann|a bob|b"
exit_with_result
