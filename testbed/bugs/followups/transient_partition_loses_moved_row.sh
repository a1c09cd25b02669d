#!/usr/bin/env bash
# Promise: P1, D7 (removed_partitions = "keep" retains the rows of a removed partition).
# Trigger: one transaction creates a partition, moves a row into it by an UPDATE, and detaches it. CONTROL=1 commits the creation first.
# Expected: the subscriber keeps the moved row, or the subscription stops.
# Actual: the subscriber deletes the row, and the state is streaming. Release 0.3.0 does the same.
# Cause (by reading): findKeptSources (internal/publication/keptsources.go) knows only the partitions that existed before the transaction.
. "$(dirname "$0")/lib.sh"
start_servers
set_up_publisher "CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id)" "CREATE TABLE orders_active PARTITION OF orders FOR VALUES FROM (0) TO (100)" \
  "INSERT INTO orders VALUES (1), (2)" "CREATE PUBLICATION p FOR TABLE orders WITH (publish_via_partition_root)"
SUBSCRIPTION_KEYS='removed_partitions = "keep"' start_processes
set_up_publisher "BEGIN; CREATE TABLE orders_archive PARTITION OF orders FOR VALUES FROM (200) TO (300); $(is_control && echo 'COMMIT; BEGIN;')
  UPDATE orders SET id = 201 WHERE id = 1; ALTER TABLE orders DETACH PARTITION orders_archive; COMMIT"
exit_if_stopped
ids=$(query_subscriber "SELECT id FROM orders ORDER BY 1" | xargs)
[ "$ids" = "2 201" ] || record_fault "ids: expected 2 201, actual $ids; state: $(get_status_field state)"
exit_with_result
