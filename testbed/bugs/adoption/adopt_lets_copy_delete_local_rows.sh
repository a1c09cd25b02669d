#!/usr/bin/env bash
# Promise: I2, C1 (a copy stops if subscriber-only data could be deleted), T5 (pre-existing rows stop).
# Trigger: a built-in subscription writes a table that also has the subscriber's own rows. After adopt, the publisher widens the row filter
#   (VARIANT=rewrite: widens a column).
# Expected: adopt or the copy stops, or the rows stay. A first copy into the same table stops with foreign_rows (the control).
# Actual: the 50 rows are deleted; adopt and wait exit with 0.
# Cause: internal/cli/adopt/adopt.go:205 records each table as wholly replicated without looking for rows that the publisher never had;
#   protectRetainedRows (:219) covers only partitions and omitted actions.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY, weight int)"
query_publisher "INSERT INTO orders SELECT generate_series(1, 10)" "CREATE PUBLICATION p FOR TABLE orders WHERE (id < 100)"
query_subscriber "INSERT INTO orders SELECT generate_series(1001, 1050)"
write_config; start_relay
if ! is_control; then
  query_subscriber "CREATE SUBSCRIPTION builtin CONNECTION '$(format_dsn "$PUBLISHER_PORT")' PUBLICATION p" 2>/dev/null
  wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT srsubstate FROM pg_subscription_rel" r || fail_setup "built-in copy"
  wait_until 30 is_relay_streaming || fail_setup "relay start"
  run_command adopt s --from-subscription builtin || exit_with_result
fi
start_applier; wait_for_subscriber 5
if [ "${VARIANT:-}" = rewrite ]; then query_publisher "ALTER TABLE orders ALTER weight TYPE bigint"
else query_publisher "ALTER PUBLICATION p SET TABLE orders WHERE (id < 200)"; fi
run_command wait --timeout 8s
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM orders WHERE id > 1000" 50 || record_fault "the subscriber's 50 own rows were deleted"
exit_with_result
