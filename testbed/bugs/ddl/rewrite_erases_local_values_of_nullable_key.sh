#!/usr/bin/env bash
# Promise: D6: a rewrite keeps subscriber-only values by key, or stops.
# Trigger: Drop an attribute of a composite key, then rewrite the table. The subscriber's key column is UNIQUE without NOT NULL. CONTROL=1 keeps the attribute.
# Expected: the row keeps its note, or the subscription stops, as with 0.3.0.
# Actual: the note is NULL, and the state is streaming.
# Cause: mapColumn in internal/apply/target/column.go recognizes the key of a rewrite only by NOT NULL, and rows are paired by all fields, including retired ones.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TYPE location AS (site int, code int); CREATE TABLE item (id location PRIMARY KEY, quantity int);
  INSERT INTO item VALUES ('(1,2)', 1); CREATE PUBLICATION p FOR TABLE item" || fail_setup "publisher schema"
query_subscriber "CREATE TYPE location AS (site int, code int); CREATE TABLE item (id location UNIQUE, quantity int, note text)" || fail_setup "subscriber schema"
start_replication
query_subscriber "UPDATE item SET note = 'local'" || fail_setup "UPDATE of note"
is_control || query_publisher "ALTER TYPE location DROP ATTRIBUTE code" || fail_setup "DROP ATTRIBUTE"
query_publisher "ALTER TABLE item ALTER quantity TYPE bigint" || fail_setup "rewrite"
wait_for_subscriber 10
has_result "$SUBSCRIBER_PORT" "SELECT note FROM item" local || record_fault "note is erased: $(print_status)"
exit_with_result
