#!/usr/bin/env bash
# Promise: I1 (`streaming` and exit code 0 of `wait` mean that the rows are there).
# Trigger: the restore of a subscriber's dump loads the position, but a table's COPY fails on a CHECK constraint whose function needs
#   the search_path. CONTROL=1 qualifies the name in that function.
# Effect: the subscription is `streaming` and `wait` succeeds, although the table is empty.
# Cause: has_rows can be outdated in a dump, so check_table_files cannot distinguish this from a table that the stream has emptied.
. "$(dirname "$0")/../lib.sh"
start_servers
qualifier=; ! is_control || qualifier=public.
query_both "CREATE FUNCTION get_minimum() RETURNS int RETURN 0" \
  "CREATE FUNCTION is_valid(int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN \$1 > ${qualifier}get_minimum(); END'" "CREATE TABLE t (id int PRIMARY KEY)"
query_publisher "INSERT INTO t VALUES (1), (2)" "CREATE PUBLICATION p FOR TABLE t"
start_replication
wait_until 60 has_result "$SUBSCRIBER_PORT" "SELECT has_rows FROM pgfanout.table_files" t || fail_setup "the record of the table"
stop_applier
query_subscriber "ALTER TABLE t ADD CHECK (is_valid(id))" || fail_setup "the constraint"
"$PG_BIN/pg_dump" -f subscriber.sql "$(format_dsn "$SUBSCRIBER_PORT")" || fail_setup "pg_dump"
"$PG_BIN/psql" -Xq "$(format_dsn "$SUBSCRIBER_PORT") dbname=template1" -c "DROP DATABASE postgres (FORCE)" -c "CREATE DATABASE postgres" &&
  "$PG_BIN/psql" -Xq -f subscriber.sql "$(format_dsn "$SUBSCRIBER_PORT")" >/dev/null || fail_setup "restore"
start_applier
has_settled() { wait_for_subscriber 1 || has_state blocked; }
wait_until 60 has_settled || fail_setup "neither streaming nor blocked"
row_count=$(query_subscriber "SELECT count(*) FROM t")
has_state blocked || [ "$row_count" = 2 ] || record_fault "wait succeeds, but the subscriber has $row_count of 2 rows"
exit_with_result
