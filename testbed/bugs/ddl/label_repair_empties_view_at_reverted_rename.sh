#!/usr/bin/env bash
# Promise: D4 (the repair SQL resumes, and local objects keep their meaning).
# Trigger: a `resync` skips the rename of a label, and the publisher later reverts that rename. CONTROL=1 omits the `resync`.
# Effect: the subscription stops, and the repair SQL renames the label that the view uses. The view is then permanently empty; `wait` and `verify` succeed.
# Cause: requireNoFormerLabelReaders (internal/apply/alter/occupiednames.go) assumes that a view uses the former label and not the occupant.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TYPE state AS ENUM ('new', 'paid')" "CREATE TABLE invoice (id int PRIMARY KEY, state state)" "CREATE VIEW unpaid AS SELECT id FROM invoice WHERE state = 'new'"
query_publisher "INSERT INTO invoice VALUES (1, 'new')" "CREATE PUBLICATION p FOR TABLE invoice"
start_replication
stop_applier
query_publisher "ALTER TYPE state RENAME VALUE 'new' TO 'open'"
is_control || query_subscriber "DROP VIEW unpaid" || fail_setup "DROP VIEW" # it would stop the resync
is_control || "$PGFANOUT" resync s || fail_setup "resync"
start_applier
wait_for_subscriber 20 || fail_setup "first rename"
is_control || query_subscriber "CREATE VIEW unpaid AS SELECT id FROM invoice WHERE state = 'new'" || fail_setup "CREATE VIEW"
query_publisher "ALTER TYPE state RENAME VALUE 'open' TO 'new'"
apply_repair_sql
has_result "$SUBSCRIBER_PORT" "TABLE unpaid" 1 || record_fault "view unpaid lacks row 1: $(query_subscriber "SELECT pg_get_viewdef('unpaid')" | xargs)"
exit_with_result
