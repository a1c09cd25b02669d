#!/usr/bin/env bash
# Promise: R1, P3, B6: a failover to a standby that has everything loses no slot, and a prepared transaction survives it and gets its verdict.
# Trigger: a transaction stays in doubt until its slot has given up the PREPARE at max_log_size. The PostgreSQL 17 or 18 subscriber, which has had
#   no checkpoint since, is switched over to its standby without any crash. The publisher then commits. CONTROL=1 omits the switchover.
# Expected: the transaction commits.
# Actual: the applier rolls the intact transaction back although the publisher has committed it, and the slot is lost.
# Cause: replaceUnproven in internal/apply/order/recovery.go rolls back before it knows that a relay can send the PREPARE again, and the slot
#   gives up a PREPARE that no recorded checkpoint has proven yet.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE padding (data text)"; query_publisher "CREATE PUBLICATION p FOR TABLE t, padding"
create_standby subscriber_standby "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
TOP_KEYS='max_log_size = "16MiB"' RELAY_KEYS='segment_size = "1MiB"' print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT $SUBSCRIBER_STANDBY_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'"
for _ in $(seq 20); do insert_random_rows "$PUBLISHER_PORT" padding 2500; wait_for_subscriber 20 || fail_setup "padding"; sleep 1; done
primary_port=$SUBSCRIBER_PORT
if ! is_control; then
  run_pg_ctl subscriber -m fast stop; promote_standby "$SUBSCRIBER_STANDBY_PORT"; primary_port=$SUBSCRIBER_STANDBY_PORT
fi
query_publisher "INSERT INTO t VALUES (2)"
wait_for_subscriber 30 || record_fault "the subscription has stopped before the verdict: $(print_status)"
query_publisher "COMMIT PREPARED 'payment'"
wait_for_subscriber 30 || record_fault "the subscription has stopped at the verdict: $(print_status)"
[ "$(count_rows "$primary_port")" = 2 ] || record_fault "the subscriber lacks the committed row"
exit_with_result
