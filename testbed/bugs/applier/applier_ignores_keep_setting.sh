#!/usr/bin/env bash
# Promise: D7: removed_partitions = "keep" retains the rows of a removed partition.
# Trigger: the key is added while an applier runs without `up`, and the publisher then drops a partition. CONTROL=1 restarts the applier.
#   VARIANT=prepared drops it in a prepared transaction. VARIANT=additive replaces schema_changes = "all", and drops the root.
#   VARIANT=reverted does so after "none" has stopped the subscription.
# Expected: the subscriber keeps the rows.
# Actual: it deletes them, although the relay and the commands use the new value, and none asks for a restart.
# Cause: apply.Run reads the subscription's table only once.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1, 3);
  CREATE TABLE event_2 PARTITION OF event FOR VALUES IN (2); INSERT INTO event VALUES (1), (2); CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
[[ ${VARIANT:-} != @(additive|reverted) ]] || SUBSCRIPTION_KEYS='schema_changes = "all"'
start_replication
if [ "${VARIANT:-}" = reverted ]; then
  sed -i 's/"all"/"none"/' pgfanout.toml
  query_publisher "ALTER TABLE event ADD note text"
  wait_until 10 has_state blocked || record_fault '"none" has no effect'
  sed -i 's/"none"/"all"/' pgfanout.toml
  wait_for_subscriber 20 || record_fault '"none" stays in effect'
  VARIANT=additive
fi
if [ "${VARIANT:-}" = additive ]; then sed -i 's/"all"/"additive"/' pgfanout.toml; else echo 'removed_partitions = "keep"' >>pgfanout.toml; fi
if is_control; then stop_applier; start_applier; fi
case ${VARIANT:-} in
  additive) query_publisher "INSERT INTO event VALUES (3)" "DROP TABLE event" ;;
  prepared)
    query_publisher "BEGIN; INSERT INTO event VALUES (3); DROP TABLE event_1; PREPARE TRANSACTION 'g'"
    wait_for_subscriber 20; query_publisher "COMMIT PREPARED 'g'" ;;
  *) query_publisher "INSERT INTO event VALUES (3); DROP TABLE event_1" ;;
esac
wait_for_subscriber 20 || record_fault "$(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT array_agg(id ORDER BY id) FROM event" "{1,2,3}" || record_fault "the subscriber has deleted rows"
exit_with_result
