#!/usr/bin/env bash
# Promise: K9, P5: resync copies the slice again; a stop names its true cause and a remedy that works.
# Trigger: after the subscriber's position, a column of a partitioned table becomes bigint and its enum gets a label. The subscription, which
#   receives the partitions under their own names, is resynced. CONTROL=1 omits the label.
# Expected: the copy completes, as it does after either change alone, or stops with repair SQL that resumes it.
# Actual: it stays blocked, claims that only one partition's columns changed, and advises a DETACH PARTITION that the publisher never ran.
# Cause: requireWholeHierarchy in internal/apply/alter/hierarchy.go takes the siblings of the converted partition as unchanged, although the copy has them too.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TYPE stage AS ENUM ('new', 'sent'); CREATE TABLE t (id int PRIMARY KEY, amount int, stage stage) PARTITION BY LIST (id);
  CREATE TABLE t0 PARTITION OF t FOR VALUES IN (0); CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1);
  INSERT INTO t VALUES (0, 0, 'new'), (1, 1, 'sent'); CREATE PUBLICATION p FOR TABLE t"
start_replication
stop_applier
query_publisher "ALTER TABLE t ALTER amount TYPE bigint USING amount + 1"
is_control || query_publisher "ALTER TYPE stage ADD VALUE 'paid'"
"$PGFANOUT" resync s >/dev/null || fail_setup resync
start_applier
wait_for_subscriber 20 || get_status_field 'failure.repair_sql // ""' | query_subscriber
wait_until 20 wait_for_subscriber 10 || record_fault "the copy does not complete: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT sum(amount) FROM t" 3 || record_fault "the subscriber lacks the new values"
exit_with_result
