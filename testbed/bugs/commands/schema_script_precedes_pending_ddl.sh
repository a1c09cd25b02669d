#!/usr/bin/env bash
# Promise: K6, D1, D4: the script of verify --schema is safe beside the applier, renames follow, and no local object silently goes on
#   reading a table or column that has been replaced.
# Trigger: the script is printed and run while a migration is in the subscriber's backlog: a column's rename,
#   or with VARIANT=not_null a backfill and SET NOT NULL. CONTROL=1 lets the subscriber catch up first.
#   VARIANT=stopped is not_null behind a conflict.
# Expected: the command refuses or omits what is pending, and the subscriber's view has the publisher's rows.
# Actual: the script creates the new name without a warning, so the applier omits the rename. The view stays on the former column and
#   returns stale rows, while wait and verify exit with 0. With not_null, the backlog stops at a conflict.
# Cause: waitForPendingDDL (cli/schema.go) waits at most 3 s, or not at all, and ignores the result.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY, weight int); INSERT INTO parcel VALUES (1, 1); CREATE PUBLICATION p FOR TABLE parcel"
start_replication
query_both "CREATE VIEW report AS SELECT id, weight FROM parcel"
stop_applier
if [ "${VARIANT:-}" = stopped ] && ! is_control; then query_both "INSERT INTO parcel VALUES (7, 7)"; start_applier; wait_until 20 has_state conflict || fail_setup conflict; fi
case ${VARIANT:-} in
  not_null | stopped) query_publisher "INSERT INTO parcel VALUES (2, NULL)" "UPDATE parcel SET weight = 2" "ALTER TABLE parcel ALTER weight SET NOT NULL" ;;
  *) query_publisher "ALTER TABLE parcel RENAME weight TO grams" ;;
esac
if is_control; then start_applier; wait_for_subscriber 20 || fail_setup "catch up"; fi
"$PGFANOUT" verify s --schema >missing.sql || query_subscriber <missing.sql
if [ "${VARIANT:-}" = stopped ] && ! is_control; then stop_applier; query_subscriber "DELETE FROM parcel WHERE id = 7"; fi
is_control || start_applier
wait_for_subscriber 10
query_publisher "UPDATE report SET weight = 9" "INSERT INTO report VALUES (3, 3)"
if ! wait_for_subscriber 10; then
  get_status_field 'failure.repair_sql // ""' | query_subscriber
  wait_for_subscriber 15 || { record_fault "the subscription stays stopped: $(print_status)"; exit_with_result; }
fi
query="SELECT array_agg(report ORDER BY id) FROM report"
expected=$(query_publisher "$query") actual=$(query_subscriber "$query")
"$PGFANOUT" verify s; exit_code=$?
[ "$expected" = "$actual" ] || record_fault "the view has $actual instead of $expected; verify exits with $exit_code"
exit_with_result
