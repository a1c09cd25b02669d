#!/usr/bin/env bash
# Promise: U1 (data of 0.2.0 continues with a backlog), D7 (inheritance follows), I1.
# Trigger: the applier is stopped for the upgrade from 0.2.0, and a published inheritance child is created before the relay restarts.
#   CONTROL=1 creates it after that restart.
# Expected: a query of the subscriber's parent returns the child's row, or `wait` fails.
# Actual: the new applier creates the child without its parent, and `wait` succeeds.
# Cause: a definition of a version 2 change log lacks InheritedOIDs (internal/format/schema/definition.go), and the announcement of the
#   completed definitions adds no missing inheritance.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY)"
query_publisher "INSERT INTO orders VALUES (1)" "CREATE PUBLICATION p FOR TABLES IN SCHEMA public"
create_child() { query_publisher "CREATE TABLE orders_2 (PRIMARY KEY (id)) INHERITS (orders)" "INSERT INTO orders_2 VALUES (2)"; }
has_child_entry() { "$PGFANOUT_0_2_0" dump | grep -q '"table":"public.orders_2"'; }
PGFANOUT=${PGFANOUT_0_2_0:?} start_replication
stop_applier
is_control || { create_child; wait_until 30 has_child_entry || fail_setup "backlog"; }
kill "$RELAY_PID"; wait "$RELAY_PID"
start_relay relay1; start_applier
! is_control || { wait_for_subscriber 30; create_child; }
query_publisher "INSERT INTO orders_2 VALUES (3)"
if wait_for_subscriber 30; then
  actual_ids=$(query_subscriber "SELECT array_agg(id ORDER BY id) FROM orders")
  "$PGFANOUT" verify >verify.log 2>&1; echo "verify: exit code $?"
  "$PGFANOUT" verify --schema 2>&1 | grep INHERIT
  [ "$actual_ids" = "{1,2,3}" ] || record_fault "wait succeeded; expected rows {1,2,3} in the parent, actual $actual_ids"
else
  has_state blocked || fail_setup "stream after the upgrade: $(print_status)"
fi
exit_with_result
