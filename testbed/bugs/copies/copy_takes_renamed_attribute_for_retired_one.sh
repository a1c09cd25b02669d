#!/usr/bin/env bash
# Promise: D4: DDL that changes the meaning of the subscriber's objects stops.
# Trigger: a composite type lost an attribute before it was replicated. The publisher renames the next one, and a resync skips that.
#   VARIANT=returning renames it while the table is outside the slice. CONTROL=1 has no dropped attribute.
# Expected: the subscriber's view keeps its values, as the publisher's does, or the copy stops.
# Actual: streaming, and verify succeeds, but the type has both attributes and the view returns NULL in all rows.
# Cause: listMissedFields (apply/ddl/types.go) takes any unknown field at the position of a dropped attribute for its retired counterpart.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TYPE address AS (street text)" || fail_setup type
is_control || query_publisher "ALTER TYPE address ADD ATTRIBUTE former int" "ALTER TYPE address DROP ATTRIBUTE former" || fail_setup "DROP ATTRIBUTE"
query_publisher "ALTER TYPE address ADD ATTRIBUTE town text" "CREATE TABLE customer (id int PRIMARY KEY, home address)" \
  "INSERT INTO customer VALUES (1, ('Main', 'Oslo'))" "CREATE TABLE item (id int PRIMARY KEY)" "CREATE PUBLICATION p FOR TABLE customer, item" || fail_setup publication
start_replication
query_both "CREATE VIEW customer_town AS SELECT (home).town FROM customer"
RENAME_SQL="ALTER TYPE address RENAME ATTRIBUTE town TO city"
if [ "${VARIANT:-}" = returning ]; then
  query_publisher "ALTER PUBLICATION p DROP TABLE customer" "$RENAME_SQL" "ALTER PUBLICATION p ADD TABLE customer" || fail_setup migration
else
  stop_applier
  query_publisher "$RENAME_SQL" && "$PGFANOUT" resync s || fail_setup resync
  start_applier
fi
wait_for_subscriber 15 || has_state blocked || fail_setup "neither synchronized nor blocked: $(print_status)"
has_result "$SUBSCRIBER_PORT" "TABLE customer_town" Oslo || record_fault "the view has lost its value: $(print_status)"
exit_with_result
