#!/usr/bin/env bash
# Promise: P1, P2, T7: a prepared transaction commits whole, filtered by the publications at its PREPARE or at its commit.
# Trigger: while a transaction is in doubt, a publication omits delete for a time, and another table is copied in that time. The subscriber
#   then fails over, so the transaction is prepared again. CONTROL=1 omits the failover.
# Expected: the commit has its DELETE, which is published both at the PREPARE and at the commit.
# Actual: it has only its INSERT, and wait exits with 0.
# Cause: newDeliveredStateReader in internal/relay/stream/resend.go uses the publications at the last copy of any table, although that copy
#   has neither read this table nor prepared the transaction again.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE other (id int PRIMARY KEY)"
query_publisher "INSERT INTO t VALUES (1)" "CREATE PUBLICATION p FOR TABLE t WITH (publish = 'insert, update, delete')"
create_standby subscriber_standby "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT $SUBSCRIBER_STANDBY_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
query_publisher "BEGIN; DELETE FROM t; INSERT INTO t VALUES (2); PREPARE TRANSACTION 'payment'"
query_publisher "ALTER PUBLICATION p SET (publish = 'insert, update')" "ALTER PUBLICATION p ADD TABLE other"
wait_for_subscriber 30 || fail_setup "copy of table other"
query_publisher "ALTER PUBLICATION p SET (publish = 'insert, update, delete')"
wait_for_subscriber 20 || fail_setup "ALTER PUBLICATION"
primary_port=$SUBSCRIBER_PORT
if ! is_control; then
  run_pg_ctl subscriber -m fast stop; promote_standby "$SUBSCRIBER_STANDBY_PORT"; primary_port=$SUBSCRIBER_STANDBY_PORT
fi
query_publisher "COMMIT PREPARED 'payment'"
wait_for_subscriber 30; echo "wait: exit code $?; $(print_status)"
actual_ids=$(run_sql "$primary_port" "SELECT array_agg(id ORDER BY id) FROM t")
[ "$actual_ids" = "{2}" ] || record_fault "the subscriber has the IDs $actual_ids, expected {2}"
exit_with_result
