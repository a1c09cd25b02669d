#!/usr/bin/env bash
# Promise: P1, P3, A8, I1.
# Trigger: pg_dump of the subscriber while an adopted transaction is prepared; after its COMMIT PREPARED, that dump is restored into the same
#   cluster with the applier stopped.
# Expected: the transaction is applied again, or the subscription stops, as for one that the applier prepared (the control).
# Actual: the payment is absent, later commits apply, the state is streaming, and wait exits with 0.
# Cause: internal/apply/store/adopted.go:43 (EndAdopted) takes the status "committed" of local_xid as proof that the database has the rows.
#   In another cluster, that XID would be an unrelated transaction.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE payments (id int PRIMARY KEY)"
query_publisher "CREATE PUBLICATION p FOR TABLE payments"
query_subscriber "CREATE SUBSCRIPTION builtin CONNECTION '$(format_dsn "$PUBLISHER_PORT")' PUBLICATION p WITH (two_phase = true)" 2>/dev/null
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT subtwophasestate FROM pg_subscription" e || fail_setup "built-in subscription"
write_config; start_relay
wait_until 30 is_relay_streaming || fail_setup relay
prepare_payment() {
  query_publisher "BEGIN; INSERT INTO payments VALUES (1); PREPARE TRANSACTION 'payment'"
  wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_prepared_xacts" 1 || fail_setup PREPARE
}
is_control || prepare_payment
run_command adopt s --from-subscription builtin || fail_setup adopt
start_applier
is_control && prepare_payment
wait_for_subscriber 20 || fail_setup "wait after adopt"
"$PG_BIN/pg_dump" -Fc -f backup.dump "$(format_dsn "$SUBSCRIBER_PORT")" || fail_setup pg_dump
query_publisher "COMMIT PREPARED 'payment'" "INSERT INTO payments VALUES (2)"
wait_for_subscriber 20 || fail_setup "wait after the verdict"
stop_applier
"$PG_BIN/pg_restore" --clean --single-transaction -d "$(format_dsn "$SUBSCRIBER_PORT")" backup.dump || fail_setup pg_restore
start_applier
query_publisher "INSERT INTO payments VALUES (3)"
run_command wait --timeout 10s && expect_equal_rows "SELECT id FROM payments ORDER BY id"
print_status
exit_with_result
