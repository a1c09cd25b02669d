#!/usr/bin/env bash
# Promise: K9, P5: resync copies the slice again, and so recovers a lost slot; a stop names a remedy.
# Trigger: an enum that a partitioned table uses is renamed after the subscriber's position, and the subscription is resynced. The partitions
#   are published under their own names. CONTROL=1 omits the rename.
# Expected: the copy completes, as it does for a table without partitions.
# Actual: it stays blocked with "type does not exist", without a remedy.
# Cause: the copy renames the type, probably for the SchemaChange of the parents, and then installs the staged rows with casts to the former name.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TYPE stage AS ENUM ('new', 'sent'); CREATE TABLE t (id int PRIMARY KEY, amount int, stage stage) PARTITION BY LIST (id);
  CREATE TABLE t0 PARTITION OF t FOR VALUES IN (0); CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
  INSERT INTO t VALUES (0, 0, 'new'), (1, 1, 'sent'); CREATE PUBLICATION p FOR TABLE t"
start_replication
stop_applier
is_control || query_publisher "ALTER TYPE stage RENAME TO phase"
query_publisher "UPDATE t SET amount = amount + 1"
"$PGFANOUT" resync s >/dev/null || fail_setup resync
start_applier
wait_until 25 wait_for_subscriber 10 || record_fault "the copy does not complete: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT sum(amount) FROM t" 3 || record_fault "the subscriber lacks the UPDATE"
exit_with_result
