#!/usr/bin/env bash
# Promise: A1 (`adopt` can be rerun, and a refusal names a remedy); docs/moving.md: "run it again, and do not enable the built-in subscription in between".
# Trigger: `adopt` is killed after it has disabled the built-in subscription, and the publisher then creates a published table, such as a daily partition.
#   With VARIANT=stored it is killed later, after it has stored the position. CONTROL=1 creates no table.
# Expected: the second run succeeds, at the latest after the printed remedies, and drops the built-in subscription.
# Actual: it demands REFRESH PUBLICATION, which PostgreSQL refuses for a disabled subscription, so nothing replicates. In the variant it refuses
#   the adopted subscriber for a table that the applier would create, and does not say that the disabled subscription and its slot remain.
# Cause: resolveTargets (internal/cli/adopt/adopt.go) and checkSource (builtin.go) use the publisher's present slice instead of that at the
#   subscription's position, and resolveTargets precedes isHandoverStored.
. "$(dirname "$0")/../lib.sh"
start_servers wal_retrieve_retry_interval=200ms
query_both "CREATE TABLE orders (id int PRIMARY KEY)"
query_publisher "CREATE PUBLICATION p FOR TABLES IN SCHEMA public"
query_subscriber "CREATE SUBSCRIPTION builtin CONNECTION '$(format_dsn "$PUBLISHER_PORT")' PUBLICATION p" 2>/dev/null
write_monitored_config; start_relay relay1; start_relay relay2
wait_until 30 grep -q "receiving WAL" relay1.log && wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT srsubstate FROM pg_subscription_rel" r || fail_setup "first start"
query_publisher "INSERT INTO orders VALUES (1)"
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM orders" 1 || fail_setup "built-in replication"

# The event trigger only delays a statement, so that the kill has a known position.
tag="ALTER SUBSCRIPTION"; [ "${VARIANT:-}" != stored ] || tag="DROP SUBSCRIPTION"
query_subscriber "CREATE FUNCTION delay_statement() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(5); END'" \
  "CREATE EVENT TRIGGER delay_statement ON ddl_command_start WHEN TAG IN ('$tag') EXECUTE FUNCTION delay_statement()" "ALTER EVENT TRIGGER delay_statement ENABLE ALWAYS"
"$PGFANOUT" adopt s --from-subscription builtin & adopt_pid=$!
delayed_sql="FROM pg_stat_activity WHERE wait_event = 'PgSleep'"
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) $delayed_sql" 1 || fail_setup "$tag"
{ kill -KILL "$adopt_pid"; wait "$adopt_pid"; } 2>/dev/null
[ "${VARIANT:-}" != stored ] || query_subscriber "SELECT pg_terminate_backend(pid) $delayed_sql" >/dev/null
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT subenabled FROM pg_subscription" f || fail_setup "disabled subscription"
query_subscriber "DROP EVENT TRIGGER delay_statement"

is_control || query_publisher "CREATE TABLE payments (id int PRIMARY KEY)" "INSERT INTO payments VALUES (1)"
query_publisher "INSERT INTO orders VALUES (2)"
run_adopt() { "$PGFANOUT" adopt s --from-subscription builtin >adopt.log 2>&1; }
run_adopt || { [ -z "${VARIANT:-}" ] && query_subscriber "CREATE TABLE payments (id int PRIMARY KEY)" && run_adopt; } ||
  { record_fault "the second run fails: $(cat adopt.log)"; exit_with_result; }
start_applier
wait_for_subscriber 30 && has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM orders" 2 && { is_control || has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM payments" 1; } ||
  record_fault "the subscriber lacks rows: $(print_status)"
exit_with_result
