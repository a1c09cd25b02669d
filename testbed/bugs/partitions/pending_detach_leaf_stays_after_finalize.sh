#!/bin/bash
# Promise: a detached or dropped partition takes its rows out of the subscriber's parent (docs/schema-changes.md).
# Trigger: leaves are published under their own names, and the subscriber has the tree. A DETACH CONCURRENTLY is unfinished when
# the first copy starts. VARIANT=add_table: when the parent is added to the publication. VARIANT=adopt: at adopt.
# VARIANT=keep: when removed_partitions changes from "keep" to "delete". FINALIZE and DROP TABLE follow. CONTROL=1 starts the detach afterwards.
# Actual: the subscriber's parent has the partition's rows permanently; status is streaming and verify exits with 0.
# Cause: resolveParents (publication/parent.go) omits a hidden partition from children, so only the first transaction of the detach
# lists it in FormerPartitions. A subscriber that has not applied that transaction is never told.
. "$(dirname "$0")/../lib.sh"
VARIANT=${VARIANT:-}
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF event FOR VALUES FROM (10) TO (20);
  CREATE TABLE day_2 PARTITION OF event FOR VALUES FROM (20) TO (30); CREATE TABLE other (id int PRIMARY KEY)"
query_publisher "INSERT INTO event VALUES (10), (20)" "CREATE PUBLICATION p FOR TABLE other, event"
case $VARIANT in
add_table)
  query_publisher "ALTER PUBLICATION p DROP TABLE event"; start_replication
  is_control || start_detach
  query_publisher "ALTER PUBLICATION p ADD TABLE event" ;;
keep)
  SUBSCRIPTION_KEYS='removed_partitions = "keep"' start_replication
  is_control || start_detach
  wait_for_subscriber 20 || fail_setup "wait"
  stop_applier; sed -i /removed_partitions/d pgfanout.toml; sleep 2; start_applier ;;
adopt)
  BUILTIN_PORT=$SUBSCRIBER_PORT start_builtin_replication
  is_control || start_detach
  printf '%s\n' "[publisher]" "dsn = \"$(format_dsn "$PUBLISHER_PORT")\"" "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" \
    'data_directory = "relay"' "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT")\"" >pgfanout.toml
  "$PGFANOUT" relay relay1 >>relay.log 2>&1 &
  wait_until 30 "$PGFANOUT" adopt s --from-subscription builtin >adopt.log 2>&1 || fail_setup "adopt"
  start_applier ;;
*) is_control || start_detach; start_replication ;;
esac
wait_for_subscriber 20 || fail_setup "copy"
! is_control || start_detach
query_publisher "ALTER TABLE event DETACH PARTITION day_1 FINALIZE" "DROP TABLE day_1" "INSERT INTO event VALUES (21)" || fail_setup "FINALIZE"
wait_for_subscriber 20 || { query_subscriber "$(get_status_field failure.repair_sql)"; wait_for_subscriber 20; } || record_fault "stopped: $(print_status)"
actual=$(query_subscriber "SELECT array_agg(id ORDER BY id) FROM event")
[ "$actual" = "{20,21}" ] || record_fault "event: expected {20,21}, actual $actual; $(print_status)"
exit_with_result
