#!/usr/bin/env bash
# Promise: K5 and I1 (verify finds extra rows), D7 (partitions follow).
# Trigger: With removed_partitions = "keep", the publisher drops a partition and renames the partition key. The subscriber gets an extra row
#   in another partition, which the publisher then truncates. CONTROL=1 omits the rename.
# Expected: verify exits with 7, and the TRUNCATE applies.
# Actual: verify exits with 0 and calls the row kept; the TRUNCATE blocks the subscription. 0.3.0 does the same.
# Cause: widenRetention in internal/apply/alter/removal.go replaces the condition by true instead of following the rename.
. "$(dirname "$0")/../lib.sh"
start_servers
set_up_publisher "CREATE TABLE event (day int, id int, PRIMARY KEY (day, id)) PARTITION BY LIST (day)" \
  "CREATE TABLE day_1 PARTITION OF event FOR VALUES IN (1)" "CREATE TABLE day_2 PARTITION OF event FOR VALUES IN (2)" \
  "INSERT INTO event VALUES (1, 1), (2, 1)" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
SUBSCRIPTION_KEYS='removed_partitions = "keep"'
start_replication
set_up_publisher "DROP TABLE day_1"
is_control || set_up_publisher "ALTER TABLE event RENAME day TO business_day"
wait_for_subscriber 20 || fail_setup "DDL: $(print_status)"
set_up_subscriber "INSERT INTO event VALUES (2, 99)"
run_command verify s && record_fault "verify exited with 0 despite the extra row (2,99) in the range of a published partition"
set_up_publisher "TRUNCATE day_2"
wait_for_subscriber 10 || record_fault "TRUNCATE of a partition without kept rows stopped the subscription: $(print_status)"
exit_with_result
