#!/usr/bin/env bash
# Promise: P1, I1, I2, T5 (two subscriptions cannot write the same table).
# Trigger: one subscription writes a partitioned table of the subscriber and another writes one of its partitions. Their first copies
#   overlap in time, as under `up`. The control starts the second after the first has committed.
# Expected: one subscription stops with shared_table, as in the control, or both tables have their rows.
# Actual: the later installation deletes all rows of the other subscription. Both are `streaming`; `wait`, `status` and `check` exit with 0.
# Cause: internal/apply/store/tablehistory.go:55 serializes claims by the table's own OID, so neither copy sees the other's uncommitted claim.
. "$(dirname "$0")/../lib.sh"
start_servers
set_up_publisher "CREATE TABLE orders (year int, id int, PRIMARY KEY (year, id))" "CREATE TABLE orders_archive (LIKE orders INCLUDING ALL)" "CREATE TABLE items (id int PRIMARY KEY)" \
  "INSERT INTO orders SELECT 2026, generate_series(1, 100)" "INSERT INTO orders_archive SELECT 2025, generate_series(1, 100)" "INSERT INTO items SELECT generate_series(1, 5000)" \
  "CREATE PUBLICATION p FOR TABLE items, orders" "CREATE PUBLICATION q FOR TABLE orders_archive"
# The trigger stands for a table whose installation takes 8 s.
set_up_subscriber "CREATE TABLE orders (year int, id int, PRIMARY KEY (year, id)) PARTITION BY LIST (year)" \
  "CREATE TABLE orders_archive PARTITION OF orders FOR VALUES IN (2025)" "CREATE TABLE orders_current PARTITION OF orders DEFAULT" \
  "CREATE TABLE items (id int PRIMARY KEY)" "CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(8); RETURN NULL; END'" \
  "CREATE TRIGGER delay AFTER INSERT ON items FOR EACH ROW WHEN (NEW.id = 1) EXECUTE FUNCTION delay_row()" "ALTER TABLE items ENABLE REPLICA TRIGGER delay"
SUBSCRIPTION_KEYS=$(printf '%s\n' "two_phase = false" "[[subscription]]" 'name = "archive"' 'publications = ["q"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT")\"" "two_phase = false")
start_processes
if is_control; then "$PGFANOUT" wait s --timeout 40s >/dev/null
else wait_until 40 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'" 1; fi || fail_setup "the first copy of s"
"$PGFANOUT" apply archive >>archive.log 2>&1 &
is_either_stopped() { "$PGFANOUT" status --json | jq -e 'any(.subscriptions[]; .state == "blocked" or .state == "conflict")' >/dev/null; }
are_both_current_or_stopped() { wait_for_subscriber 2 || is_either_stopped; }
wait_until 60 are_both_current_or_stopped || fail_setup "the subscriptions are neither current nor stopped"
run_command wait --timeout 20s || exit_with_result
sleep 3; run_command status; run_command check | head -n 1
expect_equal_rows "SELECT count(*) FROM orders_archive"
exit_with_result
