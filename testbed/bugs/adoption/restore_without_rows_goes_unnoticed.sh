#!/usr/bin/env bash
# Promise: I1 (`streaming` and exit code 0 of `wait` mean that the rows are there).
# Trigger: the restore of a subscriber's dump loads the position, but a table's COPY fails on a CHECK constraint whose function needs
#   the search_path. CONTROL=1 qualifies the name in that function. VARIANT=killed ends the applier without its final check, which equals a dump
#   beside a running one. VARIANT=emptied lets the stream empty the table after a clean stop and before such a dump, and must not stop.
# Effect: the subscription is `streaming` and `wait` succeeds, although the table is empty.
# Cause: has_rows can be outdated in a dump, so check_table_files cannot distinguish this from a table that the stream has emptied.
. "$(dirname "$0")/../lib.sh"
start_servers
qualifier=; ! is_control || qualifier=public.
query_both "CREATE FUNCTION get_minimum() RETURNS int RETURN 0" \
  "CREATE FUNCTION is_valid(int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN \$1 > ${qualifier}get_minimum(); END'" "CREATE TABLE t (id int PRIMARY KEY)"
query_publisher "INSERT INTO t VALUES (1), (2)" "CREATE PUBLICATION p FOR TABLE t"
start_replication
wait_until 60 has_result "$SUBSCRIBER_PORT" "SELECT has_rows FROM pgfanout.leaf_files" t || fail_setup "the record of the table"
[ "${VARIANT:-}" = killed ] || stop_applier
expected_count=2
if [ "${VARIANT:-}" = emptied ]; then
  start_applier
  expected_count=0
  query_publisher "DELETE FROM t" && wait_for_subscriber 60 || fail_setup "DELETE"
fi
[ -z "${VARIANT:-}" ] || { kill -KILL "$APPLIER_PID"; wait "$APPLIER_PID"; }
[ "${VARIANT:-}" != emptied ] || query_subscriber "UPDATE pgfanout.leaf_files SET has_rows = true" # as if the dump had directly followed the DELETE
query_subscriber "ALTER TABLE t ADD CHECK (is_valid(id))" || fail_setup "the constraint"
"$PG_BIN/pg_dump" -f subscriber.sql "$(format_dsn "$SUBSCRIBER_PORT")" || fail_setup "pg_dump"
"$PG_BIN/psql" -Xq "$(format_dsn "$SUBSCRIBER_PORT") dbname=template1" -c "DROP DATABASE postgres (FORCE)" -c "CREATE DATABASE postgres" &&
  "$PG_BIN/psql" -Xq -f subscriber.sql "$(format_dsn "$SUBSCRIBER_PORT")" >/dev/null || fail_setup "restore"
start_applier
wait_until 60 has_settled || fail_setup "neither streaming nor blocked"
row_count=$(query_subscriber "SELECT count(*) FROM t")
if [ "$row_count" = "$expected_count" ]; then
  wait_for_subscriber 60 || record_fault "a complete restore stops: $(print_status)"
elif ! has_state blocked; then
  record_fault "wait succeeds, but the subscriber has $row_count of $expected_count rows"
else
  query_subscriber "ALTER FUNCTION is_valid SET search_path = public"
  "$PGFANOUT" resync s --table public.t && wait_for_subscriber 60 && "$PGFANOUT" verify s || record_fault "the remedy fails: $(print_status)"
fi
exit_with_result
