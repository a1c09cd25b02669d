#!/bin/bash
# Promise: K9: resync copies under a new slot. U3: a false stop does not recur.
# Trigger: before a resync, a migration replaces an enum that both servers have by a new type of the same name, with one more label and
#   another order. CONTROL=1 keeps the order of the former labels.
# Expected: the copy completes, as under 0.3.0, or stops with repair SQL that leaves the subscriber's own rows unchanged.
# Actual: blocked because "the publisher has added the label" high, which it has neither added nor renamed. The repair SQL renames
#   that label to high_dropped_N, also in the subscriber's own table.
# Cause: the record in pgfanout.source_types is that of another OID, so findReusedLabel (apply/ddl/label.go) uses its rule for
#   earlier releases, which now includes types that the applier has not created.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TYPE priority AS ENUM ('high', 'low'); CREATE TABLE item (id int PRIMARY KEY, priority priority)"
query_publisher "INSERT INTO item VALUES (1, 'high'), (2, 'low')" "CREATE PUBLICATION p FOR TABLE item" || fail_setup "publication"
query_subscriber "CREATE TABLE own AS SELECT 'high'::priority" || fail_setup "subscriber's table"
start_replication
stop_applier
labels="'low', 'medium', 'high'"
! is_control || labels="'high', 'medium', 'low'"
query_publisher "ALTER TYPE priority RENAME TO former; CREATE TYPE priority AS ENUM ($labels);
  ALTER TABLE item ALTER priority TYPE priority USING priority::text::priority; DROP TYPE former" || fail_setup "migration"
"$PGFANOUT" resync s >resync.log 2>&1 || fail_setup "resync"
start_applier
if ! wait_for_subscriber 15; then
  print_status
  query_subscriber "$("$PGFANOUT" status s --json | jq -r '[.. | .repair_sql? // empty][0]')"
  wait_for_subscriber 30 || record_fault "stopped after the repair SQL: $(print_status)"
fi
has_result "$SUBSCRIBER_PORT" "SELECT array_agg(priority ORDER BY id) FROM item" "{high,low}" || record_fault "item differs from the publisher's"
has_result "$SUBSCRIBER_PORT" "TABLE own" high || record_fault "own: expected high, actual $(query_subscriber "TABLE own")"
exit_with_result
