#!/usr/bin/env bash
# Promise: K5 (a stopped subscriber is compared at its position), K7, P1 (exactly once), R5.
# Trigger: an asynchronous failover of the publisher erases only WAL outside the slice, while the applier is stopped. The operator
#   runs `verify || repair` before starting the applier again.
# Expected: no row differs, or the commands refuse until the applier has rewound its position.
# Actual: the new primary's commits below the subscriber's old LSN count as missing, and repair inserts their rows. The applier then
#   rewinds and applies them again; `wait` exits with 0 with each row twice. With a key, that is a conflict.
# Cause: internal/cli/verify/position.go:58 (checkSlot) compares only the LSN with the relay's end. It ignores the position's timeline
#   and anchor, which internal/relay/position.go:108 (checkPosition) examines for the applier.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE ledger (amount int)"
query_publisher "CREATE TABLE unpublished (id int)" "CREATE PUBLICATION p FOR TABLE ledger"
standby_port=$BUILTIN_PORT
create_base_backup "$PUBLISHER_PORT" standby "$standby_port" -R; run_pg_ctl standby start || fail_setup standby
PUBLISHER_DSN="host=127.0.0.1,127.0.0.1 port=$PUBLISHER_PORT,$standby_port user=postgres dbname=postgres"
start_replication
query_publisher "INSERT INTO ledger VALUES (1)"; wait_for_subscriber 30 || fail_setup "first row"
wait_until 30 has_result "$standby_port" "SELECT count(*), (SELECT state FROM pgfanout.slots) FROM ledger" "1|active" || fail_setup "the standby lags"

is_control || run_pg_ctl standby stop
query_publisher "INSERT INTO unpublished SELECT generate_series(1, 20000)"
wait_for_subscriber 30 || fail_setup heartbeat
stop_applier; run_pg_ctl publisher stop
is_control || run_pg_ctl standby start
run_pg_ctl standby promote || fail_setup promotion; PUBLISHER_PORT=$standby_port
query_publisher "INSERT INTO ledger VALUES (500)" "INSERT INTO unpublished SELECT generate_series(1, 40000)"

run_command verify --timeout 2s; [ $? != 7 ] || record_fault "verify reports a difference on a correct subscriber"
run_command repair s
start_applier
run_command wait --timeout 30s || record_fault "the subscription does not continue"
expect_equal_rows "SELECT amount FROM ledger ORDER BY 1"
exit_with_result
