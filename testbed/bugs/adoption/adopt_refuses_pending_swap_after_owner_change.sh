#!/usr/bin/env bash
# Promise: A1: adopt continues at the built-in subscription's position without a copy, and the applier follows the publisher's later DDL.
# Trigger: a table got another owner at any time after the built-in copy. While the built-in subscription is disabled, the publisher alone replaces that table
#   by a staged one, and drops it in a later transaction. With VARIANT=column a column got a default, and the publisher replaces and drops that column.
#   CONTROL=1 omits the change of the owner or default.
# Expected: adopt succeeds. The subscriber still has the staged name, or the column with the same type, and so lacks the DDL.
# Actual: adopt refuses, and its only remedy is a resync of the whole slice.
# Cause: refuseReusedNames (internal/cli/adopt/reusednames.go) takes any update of the former name's catalog row as sufficient once the publisher has dropped
#   the object (isDropped). It does not examine the former name of the successor.
. "$(dirname "$0")/../lib.sh"
start_servers wal_retrieve_retry_interval=200ms
query_both "CREATE TABLE rate (id int PRIMARY KEY, amount int); CREATE TABLE staged (id int PRIMARY KEY, amount int)" "CREATE ROLE application"
set_up_publisher "CREATE PUBLICATION p FOR TABLES IN SCHEMA public"
write_config; start_relay
wait_until 30 is_relay_streaming || fail_setup relay
query_subscriber "CREATE SUBSCRIPTION builtin CONNECTION '$(format_dsn "$PUBLISHER_PORT")' PUBLICATION p" 2>/dev/null
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel" t || fail_setup "built-in copy"
earlier_sql="ALTER TABLE rate OWNER TO application" drop_sql="DROP TABLE former"
swap_sql="ALTER TABLE rate RENAME TO former; ALTER TABLE staged RENAME TO rate"
if [ "${VARIANT:-}" = column ]; then
  earlier_sql="ALTER TABLE rate ALTER amount SET DEFAULT 0" drop_sql="ALTER TABLE rate DROP former"
  swap_sql="ALTER TABLE rate RENAME amount TO former; ALTER TABLE rate ADD amount bigint; UPDATE rate SET amount = former * 100"
fi
is_control || query_both "$earlier_sql"
set_up_publisher "INSERT INTO rate VALUES (1, 1); INSERT INTO staged VALUES (2, 2)"
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT id FROM rate" 1 || fail_setup "built-in replication"
set_up_subscriber "ALTER SUBSCRIPTION builtin DISABLE"
wait_until 30 has_result "$PUBLISHER_PORT" "SELECT active FROM pg_replication_slots WHERE slot_name = 'builtin'" f || fail_setup DISABLE
set_up_publisher "$swap_sql" "$drop_sql"
if ! "$PGFANOUT" adopt s --from-subscription builtin; then
  record_fault "adopt refuses a subscriber that lacks the DDL"
  query_subscriber "DROP SUBSCRIPTION builtin" && "$PGFANOUT" resync s || fail_setup "the remedy"
fi
start_applier
expect_no_stop
expect_equal_rows "SELECT id, amount FROM rate"
exit_with_result
