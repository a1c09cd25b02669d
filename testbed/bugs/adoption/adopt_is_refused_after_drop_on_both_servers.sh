#!/usr/bin/env bash
# Promise: A1: adopt takes over a disabled built-in subscription, as after an interrupted run.
# Trigger: while it is disabled, a published table without pending rows is dropped on both servers, or with VARIANT=rename renamed. CONTROL=1 runs no DDL.
# Expected: adopt succeeds.
# Actual: it reports the table that neither server has as "published but not subscribed".
# Cause: stopSource (cli/adopt/builtin.go) looks for the names at the position among the subscriber's present tables.
. "$(dirname "$0")/../lib.sh"
start_servers wal_retrieve_retry_interval=200ms
query_both "CREATE TABLE parcel (id int PRIMARY KEY); CREATE TABLE archive (id int PRIMARY KEY)"
query_publisher "CREATE PUBLICATION p FOR TABLE parcel, archive"
printf '%s\n' "[publisher]" "dsn = \"$(format_dsn "$PUBLISHER_PORT")\"" "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" \
  'data_directory = "relay"' "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT")\"" >pgfanout.toml
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
wait_until 30 is_relay_streaming 2>/dev/null || fail_setup relay
query_subscriber "CREATE SUBSCRIPTION builtin CONNECTION '$(format_dsn "$PUBLISHER_PORT")' PUBLICATION p" 2>/dev/null
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel" t || fail_setup "built-in copy"
query_publisher "INSERT INTO parcel VALUES (1)"
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM parcel" 1 || fail_setup "built-in replication"
query_subscriber "ALTER SUBSCRIPTION builtin DISABLE"
wait_until 30 has_result "$PUBLISHER_PORT" "SELECT active FROM pg_replication_slots WHERE slot_name = 'builtin'" f || fail_setup DISABLE
ddl="DROP TABLE archive"; [ "${VARIANT:-}" != rename ] || ddl="ALTER TABLE archive RENAME TO history"
is_control || query_both "$ddl"
query_publisher "INSERT INTO parcel VALUES (2)"
"$PGFANOUT" adopt s --from-subscription builtin || { record_fault "adopt failed"; exit_with_result; }
start_applier
wait_for_subscriber 30 && "$PGFANOUT" verify s || record_fault "the subscriber differs: $(print_status)"
exit_with_result
