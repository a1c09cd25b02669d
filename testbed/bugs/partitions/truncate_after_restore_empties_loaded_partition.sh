#!/usr/bin/env bash
# Promise: I2: rows that only the subscriber has are never destroyed without an operator's command.
# Trigger: while the applier is stopped, the subscriber detaches, loads and attaches a replicated partition. It is then restored from a dump,
#   and the publisher truncates the table. CONTROL=1 omits the restore. VARIANT=accepted hands over the partitions after the restore.
# Expected: the subscription stops, or saves the row. Only the first TRUNCATE saves rows, and none does after the handover.
# Actual: the partition is emptied, and the state is streaming.
# Cause: a restore attaches every partition again, so has_current_acceptance (store/functions/local_partitions.sql) cannot see the subscriber's attachment.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE t1 PARTITION OF t FOR VALUES FROM (0) TO (10)"
set_up_publisher "INSERT INTO t VALUES (1)" "CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root)"
start_replication
stop_applier
set_up_subscriber "ALTER TABLE t DETACH PARTITION t1" "INSERT INTO t1 VALUES (5)" "ALTER TABLE t ATTACH PARTITION t1 FOR VALUES FROM (0) TO (10)"
is_control || restore_subscriber
start_applier
require_subscriber
expected_rows="(1) (5)"
if [ "${VARIANT:-}" = accepted ]; then set_up_subscriber "SELECT pgfanout.accept_partitions('t')"; expected_rows=""; fi
set_up_publisher "TRUNCATE t" "INSERT INTO t VALUES (2)" "TRUNCATE t"
if is_control && [ -n "$expected_rows" ]; then accept_explicit_stop; else expect_no_stop; fi
expect_subscriber_rows "SELECT row_text FROM pgfanout.saved_rows ORDER BY 1" "$expected_rows"
exit_with_result
