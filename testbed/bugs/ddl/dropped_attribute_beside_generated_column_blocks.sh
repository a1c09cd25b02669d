#!/usr/bin/env bash
# Promise: docs/schema-changes.md: DROP ATTRIBUTE retires the attribute, in a nullable non-key column of a table without subscriber-only columns.
# Trigger: DROP ATTRIBUTE in a table that has the same generated column on both servers. VARIANT=dropped has a column that the publisher
#   has dropped instead. CONTROL=1 has neither column.
# Expected: later changes arrive.
# Actual: blocked, as with 0.3.0, because the column "would round or truncate, pad or reinterpret the publisher's values".
# Cause: mapColumns in internal/apply/target/build.go sets hasLocalNeighbor for any unpublished column, even a generated one, and even if another column is the key.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TYPE address AS (city text, fax text); CREATE TABLE customer (id int PRIMARY KEY, home address, note text)"
is_control || [ "${VARIANT:-}" = dropped ] || query_both "ALTER TABLE customer ADD doubled_id int GENERATED ALWAYS AS (id * 2) STORED"
query_publisher "INSERT INTO customer VALUES (1, '(a,1)'); CREATE PUBLICATION p FOR TABLE customer" || fail_setup "CREATE PUBLICATION"
start_replication
is_control || [ "${VARIANT:-}" != dropped ] || query_publisher "ALTER TABLE customer DROP note" || fail_setup "DROP COLUMN"
query_publisher "ALTER TYPE address DROP ATTRIBUTE fax" "INSERT INTO customer VALUES (2, '(b)')" "UPDATE customer SET home = '(c)' WHERE id = 1" || fail_setup "DROP ATTRIBUTE"
if ! wait_for_subscriber 6; then
  record_fault "$(print_status)"
  query_subscriber "ALTER TYPE address DROP ATTRIBUTE fax"
  wait_for_subscriber 20 || record_fault "DROP ATTRIBUTE on the subscriber does not resume the subscription"
fi
has_result "$SUBSCRIBER_PORT" "SELECT string_agg((home).city, '' ORDER BY id) FROM customer" cb || record_fault "the subscriber lacks the changes"
exit_with_result
