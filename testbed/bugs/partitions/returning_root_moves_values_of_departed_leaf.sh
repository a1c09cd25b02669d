#!/bin/bash
# Promise: C6: subscriber-only values stay with their rows, or the copy stops.
# Trigger: a publication lists a nested leaf instead of its root. Two rows of another leaf exchange their keys, and the root returns.
#   VARIANT=later unpublishes the whole tree after that leaf, and VARIANT=earlier before it. VARIANT=direct lists a direct partition,
#   and CONTROL=1 an unrelated table.
# Expected: the subscription stops, or each row keeps its subscriber-only value.
# Actual: the rows silently exchange those values.
# Cause: a root above a published leaf is not retired (retireTables) or is claimed again (claimAncestors), so getPairingCheckSQL
#   has no check for it. requireUnwrittenMembers (apply/alter/departedmembers.go) omits its own check of such columns if root.IsReplicated.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY, name text) PARTITION BY RANGE (id);
  CREATE TABLE year_1 PARTITION OF event FOR VALUES FROM (0) TO (20) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF year_1 FOR VALUES FROM (0) TO (10);
  CREATE TABLE year_2 PARTITION OF event FOR VALUES FROM (20) TO (30); CREATE TABLE year_3 PARTITION OF event FOR VALUES FROM (30) TO (40)" "CREATE TABLE item (id int PRIMARY KEY)"
query_publisher "INSERT INTO event VALUES (1, 'a'), (21, 'b'), (22, 'c')" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)" || fail_setup "schema"
publish_table() { query_publisher "ALTER PUBLICATION p SET TABLE $1" && wait_for_subscriber 20 || fail_setup "publication of $1"; }
exchange_keys() { query_publisher "UPDATE event SET id = 29 WHERE id = 21; UPDATE event SET id = 21 WHERE id = 22; UPDATE event SET id = 22 WHERE id = 29"; }
has_finished() { wait_for_subscriber 1 || has_state blocked; }
listed_table=day_1
[ "${VARIANT:-}" != direct ] || listed_table=year_3
! is_control || listed_table=item
start_replication
query_subscriber "ALTER TABLE event ADD note text" "UPDATE event SET note = name WHERE id > 20" || fail_setup "local values"
[ "${VARIANT:-}" != earlier ] || publish_table item
publish_table $listed_table
exchange_keys || fail_setup "exchange of keys"
[ "${VARIANT:-}" != later ] || publish_table item
query_publisher "ALTER PUBLICATION p SET TABLE event"
wait_until 30 has_finished || record_fault "the copy neither finished nor stopped"
print_status
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM event WHERE note = name" 2 || record_fault "the values have moved: $(query_subscriber "TABLE event" | xargs)"
if has_state blocked; then
  "$PGFANOUT" resync s --table public.event && wait_for_subscriber 30 && "$PGFANOUT" verify s || record_fault "the remedy fails: $(print_status)"
fi
exit_with_result
