#!/usr/bin/env bash
# Promise: A1; docs/moving.md: if adopt cannot continue exactly, it names the remedy and leaves the built-in subscription as it was.
# Trigger: a table with pending rows is dropped on both servers. VARIANT=rename renames it, and VARIANT=column one of its columns, as the
#   refusal of adopt for a missing column suggests. CONTROL=1 writes the rows after the DDL, which adopt must accept.
#   VARIANT=truncate renames a table whose only pending change is a TRUNCATE.
# Expected: a refusal, after whose remedy the subscriber converges.
# Actual: adopt drops the built-in subscription, and the applier stops at the first pending row without a remedy that works.
# Cause: resolveTargets (cli/adopt/adopt.go) compares the subscriber with the publisher's present tables, not with those of the pending rows.
. "$(dirname "$0")/../lib.sh"
start_servers wal_retrieve_retry_interval=200ms
query_both "CREATE TABLE parcel (id int PRIMARY KEY); CREATE TABLE archive (id int PRIMARY KEY, weight int)"
query_publisher "CREATE PUBLICATION p FOR TABLE parcel, archive"
write_config; start_relay
wait_until 60 is_relay_streaming 2>/dev/null || fail_setup relay
query_subscriber "CREATE SUBSCRIPTION builtin CONNECTION '$(format_dsn "$PUBLISHER_PORT")' PUBLICATION p" 2>/dev/null
wait_until 60 has_result "$SUBSCRIBER_PORT" "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel" t || fail_setup "built-in copy"
query_publisher "INSERT INTO archive VALUES (1, 1), (2, 2)"
wait_until 60 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM archive" 2 || fail_setup "built-in replication"
query_subscriber "ALTER SUBSCRIPTION builtin DISABLE"
wait_until 60 has_result "$PUBLISHER_PORT" "SELECT active FROM pg_replication_slots WHERE slot_name = 'builtin'" f || fail_setup DISABLE
write_rows() { query_publisher "INSERT INTO $1 VALUES (3)" "UPDATE $1 SET id = 9 WHERE id = 1" || fail_setup "write $1"; }
if is_control; then :; elif [ "${VARIANT:-}" = truncate ]; then query_publisher "TRUNCATE archive"; else write_rows archive; fi
case ${VARIANT:-} in
  rename | truncate) ddl="ALTER TABLE archive RENAME TO history" remedy_sql="ALTER TABLE history RENAME TO archive" later_table=history ;;
  column) ddl="ALTER TABLE archive RENAME weight TO grams" remedy_sql="ALTER TABLE archive RENAME grams TO weight" later_table=archive ;;
  *) ddl="DROP TABLE archive" remedy_sql="DROP SUBSCRIPTION builtin" later_table=parcel ;;
esac
query_both "$ddl"
! is_control || write_rows "$later_table"
if ! run_command adopt s --from-subscription builtin; then
  ! is_control && grep -q "undo that DDL" command.out || record_fault "unexpected refusal"
  query_subscriber "$remedy_sql" || record_fault "$remedy_sql fails"
  if [ -n "${VARIANT:-}" ]; then run_command adopt s --from-subscription builtin; else run_command resync s; fi || record_fault "the remedy fails"
  [ "${VARIANT:-}" != truncate ] || query_subscriber "DELETE FROM pgfanout.retained_rows" # the repair SQL for a TRUNCATE of a table that adopt could not compare
elif is_control && [ "${VARIANT:-}" = column ]; then
  run_command resync s --table public.archive # the rename causes a copy, and adopt has named the table as one that it could not compare
fi
start_applier
wait_for_subscriber 60 && "$PGFANOUT" verify s || record_fault "the subscriber differs: $(print_status)"
exit_with_result
