#!/usr/bin/env bash
# Promise: A1, C1 (a table that enters the slice is copied automatically).
# Trigger: a table is added to the publication between the backup's promotion and `adopt`. CONTROL=1 adds it before the backup.
# Expected: the table is copied, as with 0.3.0, or `adopt` refuses.
# Actual: `adopt` exits with 0, and the subscription is blocked at once: "it is not empty on the subscriber".
# Cause: internal/cli/adopt/adopt.go, buildHandover, records only the tables of the slice at the LSN, and no longer the present targets.
. "$(dirname "$0")/../lib.sh"
start_server publisher "$PUBLISHER_PORT"
query_publisher "CREATE TABLE orders (id int PRIMARY KEY)" "CREATE TABLE payments (id int PRIMARY KEY)" "INSERT INTO payments VALUES (1)" "CREATE PUBLICATION p FOR TABLE orders"
write_config; start_relay
wait_until 30 is_relay_streaming 2>/dev/null || fail_setup relay
publish_payments() { query_publisher "INSERT INTO payments VALUES (2)" "ALTER PUBLICATION p ADD TABLE payments"; }
! is_control || publish_payments
create_base_backup "$PUBLISHER_PORT" subscriber "$SUBSCRIBER_PORT" -R
run_pg_ctl subscriber start && has_result "$SUBSCRIBER_PORT" "SELECT pg_promote()" t || fail_setup "promote the backup"
is_control || publish_payments

run_command adopt s --lsn "$(query_subscriber "SELECT pg_last_wal_replay_lsn()")" || exit_with_result
start_applier
run_command wait --timeout 10s
expect_equal_rows "SELECT id FROM payments ORDER BY id"
exit_with_result
