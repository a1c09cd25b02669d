#!/usr/bin/env bash
# Promise: A1 (adopt continues exactly, or refuses), D12 (DDL that the subscriber has is skipped), I1.
# Trigger: the built-in subscription is disabled for a migration that exchanges two tables' names on both servers, and is then adopted.
#   VARIANT=column exchanges two columns' names after a pending row, add gives a renamed column's name to a new one, and schema exchanges two schemas' names.
#   VARIANT=credential first lacks the operator's credential, and backup adopts a base backup. CONTROL=1 runs the migration on the publisher only.
# Expected: adopt refuses, and the rows are equal after its remedy. It accepts the control.
# Actual: the applier exchanges the names again. Each table or column has the other's data, and wait exits with 0.
# Cause: refuseEarlyDDL (internal/cli/adopt/earlyddl.go) finds no mismatch, because all former names exist.
. "$(dirname "$0")/../lib.sh"
schema_sql="CREATE SCHEMA live; CREATE SCHEMA staged; CREATE TABLE live.rate (id int PRIMARY KEY, net int, gross int);
  CREATE TABLE live.staged_rate (LIKE live.rate INCLUDING ALL); CREATE TABLE staged.rate (LIKE live.rate INCLUDING ALL)"
start_server publisher "$PUBLISHER_PORT"
query_publisher "$schema_sql" "CREATE PUBLICATION p FOR TABLE live.rate, live.staged_rate, staged.rate"
write_config
if [ "${VARIANT:-}" = credential ]; then
  sed -i '1i credentials_directory = "credentials"' pgfanout.toml
  "$PGFANOUT" credentials >/dev/null || fail_setup credentials
fi
start_relay
wait_until 60 is_relay_streaming || fail_setup relay
insert_rows() { query_publisher "INSERT INTO live.rate VALUES (1, 10, 12); INSERT INTO live.staged_rate VALUES (1, 20, 24); INSERT INTO staged.rate VALUES (1, 40, 48)"; }
if [ "${VARIANT:-}" = backup ]; then
  insert_rows
  create_base_backup "$PUBLISHER_PORT" subscriber "$SUBSCRIBER_PORT" -R
  run_pg_ctl subscriber start && has_result "$SUBSCRIBER_PORT" "SELECT pg_promote()" t || fail_setup "promote the backup"
  query_subscriber "DROP PUBLICATION p" # a local publication stops an exchange
  source_arguments=(--lsn "$(query_subscriber "SELECT pg_last_wal_replay_lsn()")")
else
  start_server subscriber "$SUBSCRIBER_PORT" wal_retrieve_retry_interval=200ms
  query_subscriber "$schema_sql" "CREATE SUBSCRIPTION builtin CONNECTION '$(format_dsn "$PUBLISHER_PORT")' PUBLICATION p" 2>/dev/null
  wait_until 60 has_result "$SUBSCRIBER_PORT" "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel" t || fail_setup "built-in copy"
  insert_rows
  wait_until 60 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM live.rate" 1 || fail_setup "built-in replication"
  query_subscriber "ALTER SUBSCRIPTION builtin DISABLE"
  wait_until 60 has_result "$PUBLISHER_PORT" "SELECT active FROM pg_replication_slots WHERE slot_name = 'builtin'" f || fail_setup DISABLE
  source_arguments=(--from-subscription builtin)
fi
case ${VARIANT:-} in
  column) migration_sql="ALTER TABLE live.rate RENAME net TO former; ALTER TABLE live.rate RENAME gross TO net; ALTER TABLE live.rate RENAME former TO gross" ;;
  add) migration_sql="ALTER TABLE live.rate RENAME net TO former; ALTER TABLE live.rate ADD net int" ;;
  schema) migration_sql="ALTER SCHEMA live RENAME TO former; ALTER SCHEMA staged RENAME TO live; ALTER SCHEMA former RENAME TO staged" ;;
  *) migration_sql="ALTER TABLE live.rate RENAME TO former; ALTER TABLE live.staged_rate RENAME TO rate; ALTER TABLE live.former RENAME TO staged_rate" ;;
esac
[[ ${VARIANT:-} != @(column|add) ]] || query_publisher "INSERT INTO live.rate VALUES (2, 30, 36)"
if is_control; then query_publisher "$migration_sql"; else query_both "$migration_sql"; fi
[ "${VARIANT:-}" != credential ] || mv credentials/operator.pem .
if ! run_command adopt s "${source_arguments[@]}"; then
  ! is_control || record_fault "adopt refuses a subscriber that lacks the DDL"
  case ${VARIANT:-} in
    credential) grep -q "operator's credential" command.out && mv operator.pem credentials/ && ! run_command adopt s "${source_arguments[@]}" || record_fault "unexpected refusal" ;;&
    backup) grep -q "undo that DDL" command.out && query_subscriber "$migration_sql" && run_command adopt s "${source_arguments[@]}" ;;
    *) grep -q "drop the built-in subscription and run .pgfanout resync s" command.out && query_subscriber "DROP SUBSCRIPTION builtin" && run_command resync s ;;
  esac || record_fault "the remedy fails"
fi
start_applier
wait_for_subscriber 60 || record_fault "the subscription stops: $(print_status)"
for table in $(query_publisher "SELECT prrelid::regclass FROM pg_publication_rel"); do expect_equal_rows "SELECT to_jsonb(t) FROM $table t ORDER BY id"; done
exit_with_result
