#!/usr/bin/env bash
# Promise: P1, P5, B4 (a slot past the cap is loudly lost, never skipped ahead).
# Trigger: two_phase = false and removed_partitions = "keep". A prepared transaction moves a row out of a partition that is published under its
#   own name, inserts another, and detaches it. The log exceeds max_log_size before the verdict. CONTROL=1 commits at once.
# Expected: the kept partition has both changes, or the subscription stops, as it does below a published root.
# Actual: the inserted row is missing and the moved row exists twice. The state is streaming, and wait exits with 0. 0.3.0 lost the slot explicitly.
# Cause: appendDepartedRows in internal/publication/departedrows.go ignores ErrMissingRows, and processChangedTables in missingrows.go
#   fails only for removedSources, which has no partition under its own name.
. "$(dirname "$0")/../lib.sh"
start_servers
create_partitioned_orders; limit_change_log
set_up_publisher "CREATE PUBLICATION p FOR TABLE orders, filler"
SUBSCRIPTION_KEYS=$'removed_partitions = "keep"\ntwo_phase = false' start_processes; require_subscriber 30
set_up_publisher "BEGIN; INSERT INTO orders VALUES (3, 'last'); UPDATE orders SET id = 102 WHERE id = 2;
  ALTER TABLE orders DETACH PARTITION orders_old; PREPARE TRANSACTION 'rotation'"
is_control || exceed_change_log
set_up_publisher "COMMIT PREPARED 'rotation'"
exit_if_stopped 30
expect_subscriber_rows "SELECT id FROM orders_old UNION ALL SELECT id FROM orders_new ORDER BY 1" "1 3 101 102"
exit_with_result
