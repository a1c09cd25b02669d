#!/usr/bin/env bash
# Promise: D1, D6: type changes and rewrites commit with their transaction. D10: only a table that is truncated on the subscriber makes it blocked.
# Trigger: two successive migrations in a backlog. The first creates a table, or with VARIANT=existing converts a column of an empty one.
#   The second converts a column of that table, which is still empty, from text to varchar, and loads another table. CONTROL=1 inserts a row in the first.
#   With VARIANT=domain the second adds a column instead. VARIANT=partition gives the table a partition.
# Expected: the subscription streams. A later TRUNCATE on the subscriber blocks it, also if the applier then rewrites that table.
# Actual: it is blocked with "was truncated on the subscriber", and `wait` fails, although nobody has written the subscriber.
# Cause: such a change has no removal, so the applier rewrote the table without accept_table. check_table_files cannot probe
#   it under the second migration's lock, so has_rows stays NULL, and was_truncated (store/functions/table_files.sql) takes the new, empty file for a TRUNCATE.
. "$(dirname "$0")/../lib.sh"
start_servers
first_sql="CREATE TABLE refund (id int PRIMARY KEY, reason text)" second_sql="ALTER TABLE refund ALTER reason TYPE varchar(200)"
query_publisher "CREATE TABLE item (id int PRIMARY KEY)" "CREATE PUBLICATION p FOR ALL TABLES" || fail_setup schema
# Only the subscriber's domain has a constraint, so a new column rewrites only its table, and no row follows.
query_both "CREATE DOMAIN amount AS int"; query_subscriber "ALTER DOMAIN amount ADD CHECK (VALUE > 0)" || fail_setup domain
case ${VARIANT:-} in
  existing) query_publisher "$first_sql" || fail_setup table; first_sql="ALTER TABLE refund ALTER id TYPE bigint" ;;
  domain) second_sql="ALTER TABLE refund ADD fee amount" ;;
  partition) first_sql+=" PARTITION BY RANGE (id); CREATE TABLE refund_1 PARTITION OF refund FOR VALUES FROM (0) TO (10)"
    query_publisher "ALTER PUBLICATION p SET (publish_via_partition_root = true)" || fail_setup publication ;;
esac
start_replication
stop_applier
query_publisher "$first_sql; $(! is_control || echo "INSERT INTO refund VALUES (1)")" \
  "$second_sql; INSERT INTO item SELECT generate_series(1, 300000)" || fail_setup migrations
start_applier
wait_until 40 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM item" 300000 || fail_setup "the rows do not arrive: $(print_status)"
wait_for_subscriber 20 || { record_fault "the subscription is not current: $(print_status)"; exit_with_result; }

query_publisher "INSERT INTO refund VALUES (2)" && wait_for_subscriber 20 || fail_setup row
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT bool_or(has_rows) FROM pgfanout.leaf_files WHERE table_name = 'refund'" t || fail_setup "no check has read the table"
stop_applier
query_subscriber "TRUNCATE refund" && query_publisher "ALTER TABLE refund ADD tax amount" || fail_setup TRUNCATE
start_applier
wait_until 40 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_attribute WHERE attrelid = 'refund'::regclass AND attname = 'tax'" 1 || fail_setup "the column does not arrive: $(print_status)"
! wait_for_subscriber 5 && wait_until 20 has_state blocked || record_fault "the rewrite hides a TRUNCATE: $(print_status)"
exit_with_result
