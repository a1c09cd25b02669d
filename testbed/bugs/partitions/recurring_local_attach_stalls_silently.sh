#!/usr/bin/env bash
# Promise: I1 and P1: whatever makes no progress says why within 10 s.
# Trigger: Attach a partition on the subscriber every 2 s while one replicated transaction needs 5 s to apply.
# Expected: the transaction commits, or the state is blocked.
# Actual: it restarts for as long as the DDL recurs, and the state stays streaming without a cause.
# Cause: internal/apply/target/guard.go aborts the transaction at each changed definition; the retry takes no stronger lock and is not counted as a
#   recurring error.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id)" "CREATE TABLE t_0 PARTITION OF t FOR VALUES FROM (0) TO (1000)"
# The trigger makes the transaction take 5 s to apply.
set_up_subscriber "CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(0.5); RETURN NEW; END'" \
  "CREATE TRIGGER delay_row BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION delay_row()" "ALTER TABLE t ENABLE ALWAYS TRIGGER delay_row"
set_up_publisher "CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root)"
start_replication
if ! is_control; then
  for number in $(seq 60); do
    echo "CREATE TABLE t_$number (LIKE t); ALTER TABLE t ATTACH PARTITION t_$number FOR VALUES FROM (${number}000) TO (${number}999); SELECT pg_sleep(2);"
  done >attach.sql
  "$PG_BIN/psql" -Xq "$(format_dsn "$SUBSCRIBER_PORT")" -f attach.sql >/dev/null 2>&1 &
fi
set_up_publisher "DO 'BEGIN FOR i IN 1..5 LOOP INSERT INTO t VALUES (i); UPDATE t SET id = id + 100 WHERE id = i; END LOOP; END'"
has_progress_or_cause() { has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 5 || has_state blocked; }
wait_until 40 has_progress_or_cause || record_fault "no progress and no cause for 40 s: $(print_status)"
exit_with_result
