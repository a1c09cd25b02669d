#!/usr/bin/env bash
# Promise: D7, P1: a partition that leaves the publication is detached if the default partition is published.
# Trigger: a publication lists the default partition instead of its root while a transaction on ANOTHER table is prepared. After that has
#   committed, the publisher drops the other partition and inserts a row in its range. CONTROL=1 commits the transaction first.
#   With VARIANT=related the transaction writes the root.
# Expected: the row arrives.
# Actual: a conflict, "violates partition constraint"; its repair SQL works.
# Cause: mayGetRowsThroughRoot (internal/apply/alter/tablepositions.go) holds for any transaction in doubt, and nothing detaches after the verdict.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id)" "CREATE TABLE low PARTITION OF event FOR VALUES FROM (0) TO (10)" \
  "CREATE TABLE event_default PARTITION OF event DEFAULT" "CREATE TABLE other (id int PRIMARY KEY)"
query_publisher "INSERT INTO event VALUES (1), (11)" "CREATE PUBLICATION p FOR TABLE event, other WITH (publish_via_partition_root)"
start_replication
written_table=other; [ "${VARIANT:-}" != related ] || written_table=event
query_publisher "BEGIN; INSERT INTO $written_table VALUES (12); PREPARE TRANSACTION 'unrelated'"
! is_control || query_publisher "COMMIT PREPARED 'unrelated'"
query_publisher "ALTER PUBLICATION p SET TABLE event_default, other" && wait_for_subscriber 30 || fail_setup "publication change"
is_control || query_publisher "COMMIT PREPARED 'unrelated'"
query_publisher "DROP TABLE low" "INSERT INTO event VALUES (2)"
wait_for_subscriber 15 || record_fault "the subscription is not current: $(print_status)"
exit_with_result
