#!/usr/bin/env bash
# Promise: D10 (a table that is truncated on the subscriber makes it `blocked` and fails `wait`), I1.
# Trigger: a table is truncated between `adopt` and the first start of the applier. With VARIANT=restore that happens after a dump and restore.
#   CONTROL=1 runs an applier once before the TRUNCATE. VARIANT=intact omits the TRUNCATE, and must not stop although the dump has an outdated has_rows.
# Effect: the subscription is `streaming` and `wait` succeeds, although the table is empty.
# Cause: `adopt` writes no row of pgfanout.leaf_files, and check_table_files discards a restored row without comparing its has_rows.
. "$(dirname "$0")/../lib.sh"
# restore_or_adopt_subscription leaves subscription s without an applier, after an adoption or, with VARIANT=restore, after a dump and restore of the subscriber.
restore_or_adopt_subscription() {
  if [ -n "${VARIANT:-}" ]; then
    start_replication
    stop_applier
    query_subscriber "UPDATE pgfanout.leaf_files SET has_rows = true" # as if the dump had directly followed a DELETE
    "$PG_BIN/pg_dump" -Fc -f subscriber.dump "$(format_dsn "$SUBSCRIBER_PORT")" || fail_setup "pg_dump"
    "$PG_BIN/psql" -Xq "$(format_dsn "$SUBSCRIBER_PORT") dbname=template1" -c "DROP DATABASE postgres (FORCE)" -c "CREATE DATABASE postgres" &&
      "$PG_BIN/pg_restore" -j 2 -d "$(format_dsn "$SUBSCRIBER_PORT")" subscriber.dump || fail_setup "restore"
  else
    query_subscriber "CREATE SUBSCRIPTION builtin CONNECTION '$(format_dsn "$PUBLISHER_PORT")' PUBLICATION p" 2>/dev/null
    wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT DISTINCT srsubstate FROM pg_subscription_rel" r || fail_setup "built-in copy"
    printf '%s\n' "[publisher]" "dsn = \"$(format_dsn "$PUBLISHER_PORT")\"" "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" \
      'data_directory = "relay"' "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT")\"" >pgfanout.toml
    "$PGFANOUT" relay relay1 >>relay.log 2>&1 &
    wait_until 30 is_relay_streaming && "$PGFANOUT" adopt s --from-subscription builtin || fail_setup "adopt"
  fi
}

start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)" "CREATE TABLE queue (id int PRIMARY KEY)"
query_publisher "INSERT INTO t VALUES (1), (2)" "CREATE PUBLICATION p FOR TABLE t, queue"
restore_or_adopt_subscription
if [ "${VARIANT:-}" = intact ]; then
  start_applier
  wait_for_subscriber 60 || record_fault "a complete restore stops: $(print_status)"
  exit_with_result
fi
if is_control; then start_applier; wait_for_subscriber 30 || fail_setup "first applier"; stop_applier; fi
query_subscriber "TRUNCATE t"
start_applier
wait_until 30 has_settled || fail_setup "neither streaming nor blocked"
if wait_for_subscriber 2 && ! has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 2; then record_fault "wait succeeds, but the subscriber has $(query_subscriber "SELECT count(*) FROM t") of 2 rows"; fi
"$PGFANOUT" resync s --table public.t && wait_for_subscriber 60 && "$PGFANOUT" verify s || record_fault "the remedy fails: $(print_status)"
exit_with_result
