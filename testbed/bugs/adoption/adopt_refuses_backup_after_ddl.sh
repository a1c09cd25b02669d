#!/usr/bin/env bash
# Promise: A1, D1: adopt takes over a base backup under load, and the applier follows the publisher's DDL.
# Trigger: the publisher adds and renames columns and tables between the backup's promotion and `adopt`. CONTROL=1 does so afterwards.
#   VARIANT=concurrent runs two commands at once.
# Expected: adopt succeeds, and the subscriber gets the publisher's tables and rows.
# Actual: adopt refuses, because the subscriber lacks a column or a table.
# Cause: resolveTargets (cli/adopt/adopt.go) checks the backup against the present slice instead of that at --lsn.
. "$(dirname "$0")/../lib.sh"
start_server publisher "$PUBLISHER_PORT"
query_publisher "CREATE TABLE orders (id int PRIMARY KEY, weight int); CREATE TABLE payments (id int PRIMARY KEY); CREATE TABLE bills (id int PRIMARY KEY);
  INSERT INTO orders VALUES (1, 1); INSERT INTO payments VALUES (1); INSERT INTO bills VALUES (1); CREATE PUBLICATION p FOR TABLE orders, bills"
write_config; start_relay
wait_until 30 is_relay_streaming 2>/dev/null || fail_setup relay
query_publisher "BEGIN; INSERT INTO orders VALUES (2, 2); PREPARE TRANSACTION 'g'"
create_base_backup "$PUBLISHER_PORT" subscriber "$SUBSCRIBER_PORT" -R
run_pg_ctl subscriber start && has_result "$SUBSCRIBER_PORT" "SELECT pg_promote()" t || fail_setup "promote the backup"
run_migration() {
  query_publisher "COMMIT PREPARED 'g'" "ALTER TABLE orders ADD note text DEFAULT 'none'" "ALTER TABLE orders RENAME weight TO grams" "INSERT INTO orders VALUES (3, 3, 'new')" \
    "CREATE TABLE refunds (id int PRIMARY KEY); INSERT INTO refunds VALUES (1)" "ALTER PUBLICATION p ADD TABLE refunds" \
    "ALTER TABLE bills RENAME TO invoices" "INSERT INTO invoices VALUES (2)" || fail_setup migration
}
query_publisher "INSERT INTO payments VALUES (2)" "ALTER PUBLICATION p ADD TABLE payments"
is_control || run_migration
lsn=$(query_subscriber "SELECT pg_last_wal_replay_lsn()")
if [ "${VARIANT:-}" = concurrent ]; then "$PGFANOUT" adopt s --lsn "$lsn" & adopt_pid=$!; fi
run_command adopt s --lsn "$lsn" || { record_fault "adopt refused"; exit_with_result; }
[ -z "${adopt_pid:-}" ] || wait "$adopt_pid" || record_fault "the concurrent adopt failed"
! is_control || run_migration
start_applier
run_command wait --timeout 30s || record_fault "wait failed"
for table in orders payments refunds invoices; do expect_equal_rows "SELECT to_json($table) FROM $table ORDER BY id"; done
exit_with_result
