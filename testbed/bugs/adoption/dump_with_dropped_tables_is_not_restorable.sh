#!/usr/bin/env bash
# Promise: U4 and docs/runbook.md (a subscriber continues after a dump and restore), K12.
# Trigger: partitions are rotated, and the subscriber drops the old ones, by schema_changes = "all" or by hand. Later it is moved
#   to a new cluster with pg_dump.
# Expected: the dump restores, and the subscription continues.
# Actual: the restore cannot create the primary key of pgfanout.replicated_tables; with ON_ERROR_STOP or
#   --single-transaction it fails as a whole. Otherwise the subscription is in `conflict` permanently, and `resync` does not help.
# Cause: the rows of dropped tables stay in pgfanout.replicated_tables, replicated_columns and owned_objects
#   (internal/apply/store/migrations/001_initial.sql:36). pg_dump writes such a regclass as a number, which is another table's OID afterwards.
. "$(dirname "$0")/../lib.sh"
start_servers
create_partitions() { for day in $(seq "$1" "$2"); do echo "CREATE TABLE events_$day PARTITION OF events FOR VALUES IN ($day); INSERT INTO events VALUES ($day);"; done | query_publisher; }
query_publisher "CREATE TABLE events (day int PRIMARY KEY, note text NOT NULL DEFAULT '') PARTITION BY LIST (day)" "CREATE PUBLICATION p FOR TABLE events"
create_partitions 1 1
SUBSCRIPTION_KEYS='schema_changes = "all"'
start_replication
create_partitions 2 120
is_control || for day in $(seq 1 30); do echo "DROP TABLE events_$day;"; done | query_publisher
wait_for_subscriber 60 || fail_setup "rotate the partitions"

stop_applier; start_server restored "$BUILTIN_PORT"
"$PG_BIN/pg_dump" -Fc "$(format_dsn "$SUBSCRIBER_PORT")" | "$PG_BIN/pg_restore" -d "$(format_dsn "$BUILTIN_PORT")" || record_fault "pg_restore fails"
run_pg_ctl subscriber stop; SUBSCRIBER_PORT=$BUILTIN_PORT; write_config; start_applier
create_partitions 121 121
if run_command wait --timeout 20s; then
  expect_equal_rows "SELECT count(*), sum(day) FROM events"
else
  record_fault "the restored subscriber does not continue"
  run_command resync s; run_command wait --timeout 15s
fi
exit_with_result
