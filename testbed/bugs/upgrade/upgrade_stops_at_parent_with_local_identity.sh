#!/usr/bin/env bash
# Promise: U1 (data of 0.2.0 continues), D4 (a stop's repair SQL resumes the subscription).
# Trigger: release 0.2.0 has created an inheritance child, and the subscriber's parent has an identity column of its own.
#   CONTROL=1 makes that a column with a default.
# Expected: the subscription continues after the upgrade, if necessary after the repair SQL.
# Actual: it is blocked at its start, and the repair SQL fails at SET NOT NULL.
# Cause: addBaselineLinks (internal/apply/baseline.go) adds the column to the child without values.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY)"
is_control && definition="NOT NULL DEFAULT 0" || definition="GENERATED ALWAYS AS IDENTITY"
query_subscriber "ALTER TABLE orders ADD arrival_number bigint $definition"
query_publisher "CREATE TABLE orders_2 (PRIMARY KEY (id)) INHERITS (orders); INSERT INTO orders_2 VALUES (2); CREATE PUBLICATION p FOR TABLE orders"
PGFANOUT=${PGFANOUT_0_2_0:?} start_replication
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
start_applier
query_publisher "INSERT INTO orders_2 VALUES (3)"
wait_until 30 has_settled 2 || fail_setup "neither applied nor blocked"
if has_state blocked; then
  query_subscriber "$(get_status_field failure.repair_sql)" || { record_fault "the repair SQL fails: $(print_status)"; exit_with_result; }
fi
wait_for_subscriber 20 || record_fault "the subscription does not continue: $(print_status)"
exit_with_result
