#!/usr/bin/env bash
# Promise: T7, I2, I3: a subscriber receives no DELETE that is published neither at its transaction's PREPARE nor at its commit.
# Trigger: while a transaction is in doubt, an insert-only publication includes delete for a time, and another table is copied in that time. The
#   subscriber then fails over, so the transaction is prepared again. CONTROL=1 omits the failover.
#   VARIANT=conflict instead narrows publish once, after a transaction that deletes a row and inserts its key again.
# Expected: the transaction commits the changes with which it was first prepared.
# Actual: it silently deletes the subscriber's archived row. In the variant it lacks its DELETE, and stops with a false duplicate key.
# Cause: newDeliveredStateReader in internal/relay/stream/resend.go uses the publications at the last copy of any table.
. "$(dirname "$0")/../lib.sh"
set_actions() { query_publisher "ALTER PUBLICATION p SET (publish = '$1')" && wait_for_subscriber 20 || fail_setup "publish = $1"; }
first_actions=insert later_actions='insert, delete' new_id=2 expected_values='{old,new}'
[ "${VARIANT:-}" != conflict ] || first_actions='insert, delete' later_actions=insert new_id=1 expected_values='{new}'
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, value text); CREATE TABLE other (id int PRIMARY KEY)"
query_publisher "INSERT INTO t VALUES (1, 'old')" "CREATE PUBLICATION p FOR TABLE t WITH (publish = '$first_actions')"
create_standby subscriber_standby "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT $SUBSCRIBER_STANDBY_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
query_publisher "BEGIN; DELETE FROM t; INSERT INTO t VALUES ($new_id, 'new'); PREPARE TRANSACTION 'payment'"
set_actions "$later_actions"
query_publisher "ALTER PUBLICATION p ADD TABLE other"; wait_for_subscriber 30 || fail_setup "copy of table other"
[ "${VARIANT:-}" = conflict ] || set_actions "$first_actions"
primary_port=$SUBSCRIBER_PORT
if ! is_control; then
  run_pg_ctl subscriber -m fast stop; promote_standby "$SUBSCRIBER_STANDBY_PORT"; primary_port=$SUBSCRIBER_STANDBY_PORT
fi
query_publisher "COMMIT PREPARED 'payment'"
wait_for_subscriber 30 || record_fault "the subscription has stopped: $(print_status)"
actual_values=$(run_sql "$primary_port" "SELECT array_agg(value ORDER BY id) FROM t")
[ "$actual_values" = "$expected_values" ] || record_fault "the subscriber has the values $actual_values, expected $expected_values"
exit_with_result
