#!/usr/bin/env bash
# Promise: A1, P1: an adopted subscriber has every commit up to its position.
# Trigger: while adopt compares the rows, a published table is created on both servers and written. CONTROL=1 refreshes the subscription then.
# Expected: adopt refuses, and succeeds after REFRESH PUBLICATION.
# Actual: it succeeds, and the subscriber silently lacks the rows, which the built-in subscription has discarded.
# Cause: checkSource (internal/cli/adopt/builtin.go) checks only the tables that were published when the command began.
. "$(dirname "$0")/../lib.sh"
refresh_subscription() {
  query_subscriber "ALTER SUBSCRIPTION builtin REFRESH PUBLICATION"
  wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel" t || fail_setup "built-in copy"
}
start_servers wal_retrieve_retry_interval=200ms
query_both "CREATE TABLE orders (id int PRIMARY KEY)"
query_publisher "CREATE PUBLICATION p FOR TABLES IN SCHEMA public"
query_subscriber "CREATE SUBSCRIPTION builtin CONNECTION '$(format_dsn "$PUBLISHER_PORT")' PUBLICATION p" 2>/dev/null
write_monitored_config; start_relay relay1; start_relay relay2
wait_until 30 grep -q "receiving WAL" relay1.log || fail_setup relay
refresh_subscription
# The event trigger delays the first DISABLE, as a long comparison would.
query_subscriber "CREATE TABLE resumed (); CREATE FUNCTION delay_statement() RETURNS event_trigger LANGUAGE plpgsql AS
    \$\$ BEGIN WHILE current_query() ~ 'DISABLE' AND NOT EXISTS (TABLE public.resumed) LOOP PERFORM pg_sleep(0.2); END LOOP; END \$\$" \
  "CREATE EVENT TRIGGER delay_statement ON ddl_command_start EXECUTE FUNCTION delay_statement()" "ALTER EVENT TRIGGER delay_statement ENABLE ALWAYS"
"$PGFANOUT" adopt s --from-subscription builtin 2>adopt.log & adopt_pid=$!
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'" 1 || fail_setup DISABLE
query_both "CREATE TABLE payments (id int PRIMARY KEY)"
query_publisher "INSERT INTO payments VALUES (1)" "INSERT INTO orders VALUES (1)"
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM orders" 1 || fail_setup "built-in replication"
! is_control || refresh_subscription
query_subscriber "INSERT INTO resumed DEFAULT VALUES"
if ! wait "$adopt_pid"; then
  grep "REFRESH PUBLICATION" adopt.log && ! is_control && refresh_subscription && "$PGFANOUT" adopt s --from-subscription builtin ||
    { record_fault "adopt fails: $(cat adopt.log)"; exit_with_result; }
fi
start_applier
wait_for_subscriber 30 && has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM payments" 1 || record_fault "the subscriber lacks the row: $(print_status)"
exit_with_result
