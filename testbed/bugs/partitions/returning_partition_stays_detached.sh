#!/bin/bash
# Promise: D7: partitions follow the publisher, so that their parents have the publisher's rows too.
# Trigger: a publication with publish_via_partition_root lists the default partition instead of its root, and then a sibling again.
#   VARIANT=reattached: it lists both, and the publisher detaches the sibling and attaches it again. CONTROL=1 lists the root again.
# Expected: the subscriber's root has the rows of both partitions.
# Actual: the sibling stays detached, while wait and verify exit with 0.
# Cause: completeTree (apply/alter/attach.go) gives an unpublished parent only the tables that the same entry has detached, or that the applier has created.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF event FOR VALUES FROM (10) TO (20);
  CREATE TABLE other PARTITION OF event DEFAULT"
query_publisher "INSERT INTO event VALUES (10), (40)" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
start_replication
statements=("ALTER PUBLICATION p SET TABLE other" "ALTER PUBLICATION p ADD TABLE day_1")
if is_control; then
  statements[1]="ALTER PUBLICATION p SET TABLE event"
elif [ "${VARIANT:-}" = reattached ]; then
  statements=("ALTER PUBLICATION p SET TABLE day_1, other" "ALTER TABLE event DETACH PARTITION day_1" "ALTER TABLE event ATTACH PARTITION day_1 FOR VALUES FROM (10) TO (20)")
fi
for statement in "${statements[@]}" "INSERT INTO event VALUES (11)"; do
  query_publisher "$statement" || fail_setup "$statement"
  wait_for_subscriber 20 || record_fault "stopped: $(print_status)"
done
actual=$(query_subscriber "SELECT array_agg(id ORDER BY id) FROM event")
[ "$actual" = "{10,11,40}" ] || record_fault "event: expected {10,11,40}, actual $actual"
exit_with_result
