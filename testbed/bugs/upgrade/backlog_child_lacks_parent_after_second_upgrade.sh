#!/usr/bin/env bash
# Promise: U1 (data of earlier releases continues), D7 (inheritance follows), I1.
# Trigger: release 0.3.0 creates an inheritance child from a backlog of 0.2.0, replicates a later change, and is then upgraded. CONTROL=1 upgrades from 0.2.0 directly.
# Effect: a query of the subscriber's parent silently lacks the child's rows, and `wait` succeeds.
# Cause: the baseline of an upgrade omits a child that 0.3.0 has recorded as created (internal/apply/alter/inheritance.go), because that record
#   equals the record of a child that an operator has separated.
. "$(dirname "$0")/../lib.sh"
upgrade_release() { kill "$RELAY_PID"; wait "$RELAY_PID"; PGFANOUT=$1; "$PGFANOUT" relay relay1 >>relay.log 2>&1 & RELAY_PID=$!; start_applier; }
has_child_entry() { "$PGFANOUT" dump | grep -q '"table":"public.orders_2"'; }
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY)"
query_publisher "INSERT INTO orders VALUES (1)" "CREATE PUBLICATION p FOR TABLES IN SCHEMA public"
current_binary=$PGFANOUT PGFANOUT=${PGFANOUT_0_2_0:?}
start_replication
stop_applier
query_publisher "CREATE TABLE orders_2 (PRIMARY KEY (id)) INHERITS (orders)" "INSERT INTO orders_2 VALUES (2)"
wait_until 30 has_child_entry || fail_setup "backlog"
is_control || { upgrade_release "${PGFANOUT_0_3_0:?}"; query_publisher "UPDATE orders SET id = id"; wait_for_subscriber 30 || fail_setup "upgrade to 0.3.0"; stop_applier; }
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_inherits" 0 || fail_setup "the child has its parent before the last upgrade"
upgrade_release "$current_binary"
query_publisher "INSERT INTO orders_2 VALUES (3)" || fail_setup INSERT
require_progress "SELECT array_agg(id ORDER BY id) FROM orders"
exit_with_result
