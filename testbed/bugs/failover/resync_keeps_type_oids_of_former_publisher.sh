#!/usr/bin/env bash
# Promise: P1, D1, I1; docs/runbook.md (after a major upgrade of the publisher, empty the relays' directories and resync).
# Trigger: the publisher is upgraded by pg_dump and restore, without the schema pgfanout. That creates types in alphabetical order, so
#   two enums exchange their OIDs. After the resync, one enum's label is renamed.
# Expected: the subscriber has the publisher's values, or stops.
# Actual: the applier exchanges the names of the subscriber's two types, and renames the label of the wrong one. Every such row of
#   an unrelated table changes its value, and `wait` exits with 0. ADD VALUE causes a false conflict instead.
# Cause: internal/apply/admin/maintenance.go (ClearState) keeps the former publisher's OIDs in pgfanout.owned_objects, and
#   internal/apply/ddl/binding.go:79 prefers a recorded OID to the name.
. "$(dirname "$0")/../lib.sh"
start_servers
type_names="payment_status order_status"; is_control && type_names="order_status payment_status"
for type_name in $type_names; do query_publisher "CREATE TYPE $type_name AS ENUM ('open', 'closed')"; done
query_publisher "CREATE TABLE orders (id int PRIMARY KEY, status order_status, payment payment_status)" "INSERT INTO orders VALUES (1, 'closed', 'closed')" \
  "CREATE TABLE payments (id int PRIMARY KEY, status payment_status)" "INSERT INTO payments VALUES (1, 'closed')" "CREATE PUBLICATION p FOR TABLE orders, payments"
start_replication

stop_applier; stop_relay
start_server upgraded "$BUILTIN_PORT"
"$PG_BIN/pg_dump" --exclude-schema pgfanout "$(format_dsn "$PUBLISHER_PORT")" | run_sql "$BUILTIN_PORT" >/dev/null || fail_setup "dump and restore"
run_pg_ctl publisher stop; PUBLISHER_PORT=$BUILTIN_PORT; write_config
rm -r "$WORK_DIRECTORY/relay"; start_relay
wait_until 30 "$PGFANOUT" resync s 2>/dev/null || fail_setup resync
start_applier; wait_for_subscriber 30 || fail_setup "second copy"

query_publisher "ALTER TYPE order_status RENAME VALUE 'closed' TO 'shipped'"
if run_command wait --timeout 30s; then
  expect_equal_rows "SELECT id, status, payment FROM orders"; expect_equal_rows "SELECT id, status FROM payments"
else
  has_state blocked || record_fault "neither applied nor stopped: $(print_status)"
fi
exit_with_result
