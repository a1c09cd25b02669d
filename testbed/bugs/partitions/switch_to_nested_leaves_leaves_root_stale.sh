#!/bin/bash
# Promise: C1, D4, D7: partitions follow, and no local object silently goes on reading a table that has been replaced.
# Trigger: a publication with publish_via_partition_root lists all leaves of a two-level tree instead of its root.
#   The subscriber started with the publisher's schema. CONTROL=1 lists the intermediate parent instead of its leaf.
# Expected: the subscriber's root and its view have the publisher's rows, or the subscription stops with repair SQL that works.
# Actual: the intermediate parent and its leaf are renamed to NAME_retired_N and stay attached. The leaf is created again outside
#   the tree, so the root returns stale rows while wait and verify exit with 0.
# Cause: no change describes the ancestors of an unpublished parent, so isMemberOfOtherTable (apply/alter/tablenames.go) takes its tree for another one.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
  CREATE TABLE month_1 PARTITION OF event FOR VALUES FROM (0) TO (20) PARTITION BY RANGE (id);
  CREATE TABLE day_1 PARTITION OF month_1 FOR VALUES FROM (0) TO (20); CREATE TABLE month_2 PARTITION OF event FOR VALUES FROM (20) TO (30);
  CREATE VIEW report AS TABLE event"
query_publisher "INSERT INTO event VALUES (1, 1), (21, 1)" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
start_replication
if is_control; then table_name=month_1; else table_name=day_1; fi
query_publisher "ALTER PUBLICATION p SET TABLE $table_name, month_2" || fail_setup "publication"
wait_for_subscriber 15
query_publisher "UPDATE event SET amount = 2" "INSERT INTO event VALUES (2, 2)"
if ! wait_for_subscriber 15; then
  get_status_field 'failure.repair_sql // ""' | query_subscriber
  wait_for_subscriber 20 || { record_fault "the subscription stays stopped: $(print_status)"; exit_with_result; }
fi
query="SELECT array_agg(report ORDER BY id) FROM report"
expected=$(query_publisher "$query") actual=$(query_subscriber "$query")
"$PGFANOUT" verify s; exit_code=$?
[ "$expected" = "$actual" ] || record_fault "the view has $actual instead of $expected; verify exits with $exit_code;" \
  "the tree is $(query_subscriber "SELECT array_agg(relid) FROM pg_partition_tree('event')")"
exit_with_result
