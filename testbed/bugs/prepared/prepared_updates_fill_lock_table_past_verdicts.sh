#!/usr/bin/env bash
# Promise: P3: a prepared transaction ends with the publisher's outcome.
# Trigger: Keep 300 single-row UPDATEs prepared. The subscriber's table has 256 partitions by a column outside the key. Then commit all.
# Expected: the subscription continues, at the latest once the verdicts are in the change log.
# Actual: it stays blocked with lock_table_full until the subscriber is reconfigured and restarted, and local queries fail with "out of shared
#   memory".
# Cause: each UPDATE locks all partitions (internal/apply/target/partition.go), and the applier does not roll back resolved transactions to release
#   those locks.
. "$(dirname "$0")/../lib.sh"
start_servers max_prepared_transactions=320
set_up_publisher "CREATE TABLE t (id int PRIMARY KEY, tenant int, amount int)" "INSERT INTO t SELECT i, i, 0 FROM generate_series(1, 300) i" "CREATE PUBLICATION p FOR TABLE t"
set_up_subscriber "CREATE TABLE t (id int, tenant int, amount int) PARTITION BY HASH (tenant)" "CREATE INDEX ON t (id)"
for number in $(seq 0 255); do echo "CREATE TABLE t_$number PARTITION OF t FOR VALUES WITH (MODULUS 256, REMAINDER $number);"; done >partitions.sql
set_up_subscriber <partitions.sql
start_replication
if is_control; then transaction_count=50; else transaction_count=300; fi
seq "$transaction_count" | sed "s/.*/BEGIN; UPDATE t SET amount = 1 WHERE id = &; PREPARE TRANSACTION 'g&';/" >prepare.sql; set_up_publisher <prepare.sql
is_synchronized_or_at_error_lsn() { wait_for_subscriber 2 || [ "$(get_status_field error_lsn)" != null ]; }
wait_until 50 is_synchronized_or_at_error_lsn
seq "$transaction_count" | sed "s/.*/COMMIT PREPARED 'g&';/" >commit.sql; set_up_publisher <commit.sql
wait_for_subscriber 40 || {
  has_state blocked || fail_setup "pgfanout wait: $(cat wait.log)"
  record_fault "blocked although all verdicts are known: $(print_status); a local query returns: $(query_subscriber "SELECT sum(amount) FROM t" 2>&1 | head -1)"
}
exit_with_result
