#!/bin/bash
# Promise: D4, K13 (the printed repair SQL resumes the subscription).
# Trigger: with removed_partitions = "keep", the publisher drops a partition, and inserts one of its keys again, into the default partition.
#   CONTROL=1 inserts another key.
# Expected: a conflict without repair SQL, or one whose repair SQL resumes the subscription.
# Actual: the repair SQL empties the kept partition into the default one, where the same key conflicts again. The kept rows can then no longer be detached.
# Cause: addRangeRemedy (apply/direct/removedranges.go) takes any integrity violation in a removed partition for one of a constraint that only it has.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF event FOR VALUES FROM (0) TO (10);
  CREATE TABLE other PARTITION OF event DEFAULT"
query_publisher "INSERT INTO event VALUES (1), (2)" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
SUBSCRIPTION_KEYS='removed_partitions = "keep"' start_replication
id=1
! is_control || id=3
query_publisher "DROP TABLE low" "INSERT INTO event VALUES ($id)" || fail_setup "removal"
wait_for_subscriber 8 && exit_with_result
wait_until 15 has_state conflict || fail_setup "conflict: $(print_status)"
repair_sql=$("$PGFANOUT" status s --json | jq -r 'first(.. | .repair_sql? // empty)')
[ -n "$repair_sql" ] || exit_with_result
query_subscriber "$repair_sql" && wait_for_subscriber 20 || record_fault "the repair SQL has not resumed the subscription: $(print_status)"
exit_with_result
