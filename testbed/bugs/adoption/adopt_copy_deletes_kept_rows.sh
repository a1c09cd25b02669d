#!/usr/bin/env bash
# Promise: D7 ("keep" retains rows, and stops a copy that would delete them), A1.
# Trigger: removed_partitions = "keep". A restored dump is adopted with the correct --lsn while the publisher writes the table, and the
#   publisher drops a partition before the copy that adopt has scheduled begins. CONTROL=1 omits the write.
# Expected: the subscriber keeps the partition's rows, as with 0.3.0.
# Actual: the copy deletes them, and the publisher no longer has them. The state is streaming, and adopt does not mention a copy.
# Cause: planBackupHandover in internal/cli/adopt/backup.go sets IsRequested, which stands for the operator's consent of `resync --table`.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id)" \
  "CREATE TABLE orders_old PARTITION OF orders FOR VALUES FROM (0) TO (100)" "CREATE TABLE orders_new PARTITION OF orders FOR VALUES FROM (100) TO (200)" \
  "INSERT INTO orders VALUES (1), (2), (101)" "CREATE PUBLICATION p FOR TABLE orders WITH (publish_via_partition_root)" || fail_setup "create the tables"
SUBSCRIPTION_KEYS='removed_partitions = "keep"'
write_config; start_relay
wait_until 30 is_relay_streaming 2>/dev/null || fail_setup relay
"$PG_BIN/pg_dump" -t 'orders*' "$(format_dsn "$PUBLISHER_PORT")" | query_subscriber >/dev/null || fail_setup "restore the dump"
LSN=$(query_publisher "SELECT pg_current_wal_lsn()")
is_control || query_publisher "INSERT INTO orders VALUES (102)"
run_command adopt s --lsn "$LSN" || fail_setup adopt
query_publisher "DROP TABLE orders_old"
start_applier
run_command wait --timeout 20s
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM orders WHERE id < 100" 2 || record_fault "the kept rows are deleted; status: $(print_status)"
exit_with_result
