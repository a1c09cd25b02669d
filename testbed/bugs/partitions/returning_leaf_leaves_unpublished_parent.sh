#!/bin/bash
# Promise: partitions follow the publisher, so that their parents have the publisher's rows too (docs/schema-changes.md).
# Trigger: a publication names the leaves but not their parent, which the subscriber has too. A leaf is removed from the publication
# and added again. VARIANT=root: the published parent is removed, and its leaves are added. CONTROL=1 adds the parent instead.
# Actual: the applier detaches the leaf permanently, so the subscriber's parent lacks its rows; status is streaming and verify exits with 0.
# Cause: detachFormerPartitions (apply/alter/parents.go) detaches a retired leaf that returns without adding it to detachedNames,
# so completeTree (apply/alter/attach.go) considers its attachment to an unpublished parent optional.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF event FOR VALUES FROM (10) TO (20);
  CREATE TABLE day_2 PARTITION OF event FOR VALUES FROM (20) TO (30)"
initial_tables="day_1, day_2" removed_tables=day_1 added_tables=day_1
[ "${VARIANT:-}" != root ] || initial_tables=event removed_tables=event added_tables="day_1, day_2"
! is_control || added_tables=event
query_publisher "INSERT INTO event VALUES (10), (20)" "CREATE PUBLICATION p FOR TABLE $initial_tables"
start_replication
query_publisher "ALTER PUBLICATION p DROP TABLE $removed_tables" "ALTER PUBLICATION p ADD TABLE $added_tables" "INSERT INTO event VALUES (11)"
wait_for_subscriber 30 || record_fault "stopped: $(print_status)"
actual=$(query_subscriber "SELECT array_agg(id ORDER BY id) FROM event")
[ "$actual" = "{10,11,20}" ] || record_fault "event: expected {10,11,20}, actual $actual; $(print_status)"
exit_with_result
