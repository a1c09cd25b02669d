#!/bin/bash
# Promise: C1: an automatic copy stops if it could delete data that only the subscriber has.
# Trigger: the subscriber has an archive partition in the range of the publisher's default one. A replicated row is its first, and the
#   subscriber then loads it. VARIANT=operator accepts it with accept_partition instead. ATTACH PARTITION causes a copy. CONTROL=1 does neither.
# Expected: the copy stops, and the loaded rows remain.
# Actual: the copy deletes them, and the state is streaming. Release 0.3.0 does so too.
# Cause: listLocalPartitions (apply/copier/localpartitions.go) ignores the publisher's bounds if it has a default partition.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (100) TO (200);
  CREATE TABLE other PARTITION OF event DEFAULT"
query_subscriber "CREATE TABLE archive PARTITION OF event FOR VALUES FROM (0) TO (100)"
query_publisher "INSERT INTO event VALUES (100)" "CREATE TABLE event_2 (LIKE event)" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
start_replication
if is_control; then :
elif [ "${VARIANT:-}" = operator ]; then query_subscriber "SELECT pgfanout.accept_partition('archive')" || fail_setup "acceptance"
else query_publisher "INSERT INTO event VALUES (99)" && wait_for_subscriber 20 || fail_setup "first row"
fi
query_subscriber "INSERT INTO archive SELECT generate_series(1, 50)" || fail_setup "load"
query_publisher "ALTER TABLE event ATTACH PARTITION event_2 FOR VALUES FROM (200) TO (300)" || fail_setup "attachment"
wait_until 15 has_state blocked || record_fault "expected the state blocked, actual $(print_status)"
row_count=$(query_subscriber "SELECT count(*) FROM archive WHERE id <= 50")
[ "$row_count" = 50 ] || record_fault "archive has $row_count of its 50 loaded rows"
exit_with_result
