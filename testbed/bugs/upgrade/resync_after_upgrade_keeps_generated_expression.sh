#!/usr/bin/env bash
# Promise: the subscription stops if an unpublished generated column gets another expression.
# Trigger: release 0.3.0 copies the table. After the upgrade, resync skips a SET EXPRESSION. CONTROL=1 uses the new release throughout.
# Expected: the subscription stops, or the column has the publisher's value.
# Actual: wait succeeds, and the column has the value of the former expression.
# Cause: pgfanout.generated_expressions has no record of a table until its next copy or schema change.
. "$(dirname "$0")/../lib.sh"
start_servers
is_control && FIRST_RELEASE=$PGFANOUT || FIRST_RELEASE=${PGFANOUT_0_3_0:?}
query_both "CREATE TABLE item (id int PRIMARY KEY, total int GENERATED ALWAYS AS (id * 2) STORED)"
query_publisher "INSERT INTO item VALUES (1); CREATE PUBLICATION p FOR TABLE item"
PGFANOUT=$FIRST_RELEASE start_replication
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"
start_replication
stop_applier
query_publisher "ALTER TABLE item ALTER total SET EXPRESSION AS (id * 3)"
"$PGFANOUT" resync s || fail_setup resync
start_applier
if wait_for_subscriber 20; then
  has_result "$SUBSCRIBER_PORT" "SELECT total FROM item" 3 || record_fault "total is $(query_subscriber "SELECT total FROM item"), expected 3"
else
  has_state blocked || fail_setup "$(print_status)"
fi
exit_with_result
