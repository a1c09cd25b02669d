#!/usr/bin/env bash
# Promise: D2 (dropped tables and columns keep their data, as NAME_retired_N or NAME_dropped_N once the name is reused), D13 (a new column
#   never reuses a retired one).
# Trigger: the applier has retired a dropped table, or with VARIANT=column a dropped column. The publisher uses the name again while the applier is
#   stopped, and the operator runs `resync`, as after a lost slot. CONTROL=1 lets the applier receive the DDL before the resync.
#   With VARIANT=skipped the resync also skips the drop of the table. With VARIANT=parent an inheritance child keeps the dropped column.
# Effect: the copy silently deletes the retired rows or values, which exist nowhere else. A subscriber-only column of that name would stop it.
# Cause: the copy of all tables matches by name, although the subscriber's records show a retired object with another OID or attnum of the publisher.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE t (id int PRIMARY KEY, note text)" "INSERT INTO t VALUES (1, 'former_value')" "CREATE PUBLICATION p FOR TABLES IN SCHEMA public"
[ "${VARIANT:-}" != parent ] || query_publisher "CREATE TABLE child (LIKE t INCLUDING ALL); ALTER TABLE child INHERIT t"
if [ "${VARIANT:-}" = column ] || [ "${VARIANT:-}" = parent ]; then
  removal_sql="ALTER TABLE t DROP note" reuse_sql="ALTER TABLE t ADD note text"
else
  removal_sql="DROP TABLE t" reuse_sql="CREATE TABLE t (id int PRIMARY KEY, note text); INSERT INTO t VALUES (2, 'new')"
fi
start_replication
[ "${VARIANT:-}" != skipped ] || reuse_sql="$removal_sql; $reuse_sql" removal_sql=SELECT
query_publisher "$removal_sql"
wait_for_subscriber 30 || fail_setup "$removal_sql"
is_control || stop_applier
query_publisher "$reuse_sql"
if is_control; then wait_for_subscriber 30 || fail_setup "$reuse_sql"; stop_applier; fi
"$PGFANOUT" resync s || fail_setup "resync"
start_applier
wait_for_subscriber 30 || record_fault "the resync has not finished: $(print_status)"
"$PG_BIN/pg_dump" -t 'public.*' -t pgfanout.saved_rows "$(format_dsn "$SUBSCRIBER_PORT")" >result.sql || fail_setup "pg_dump"
grep -q former_value result.sql || record_fault "the subscriber no longer has the retired value"
expect_subscriber_rows "SELECT count(*) FROM ONLY t WHERE note = 'former_value'" 0
exit_with_result
