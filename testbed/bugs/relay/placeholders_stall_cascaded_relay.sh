#!/usr/bin/env bash
# Promise: P1, K2, I1 (a stop names its remedy).
# Trigger: a built-in FOR ALL TABLES subscriber has received the upstream relay's placeholder tables, and then gets a relay of its own for a
#   downstream subscriber.
# Expected: the downstream subscription streams, as under a FOR TABLE publication (the control).
# Actual: the relay stays stalled at "read pgfanout.bootstrap: no rows in result set", without a remedy; check exits with 0.
# Cause: createPlaceholders (internal/publisher/builtin/placeholders.go) empties the tables, and the relay takes them for its own installed
#   ones.
. "$(dirname "$0")/../lib.sh"
start_servers
DOWNSTREAM_PORT=$((BASE_PORT + 4)); start_server downstream "$DOWNSTREAM_PORT"
query_both "CREATE TABLE orders (id int PRIMARY KEY)"
published="ALL TABLES"; is_control && published="TABLE orders"
query_publisher "CREATE PUBLICATION p FOR $published"
query_subscriber "CREATE PUBLICATION p FOR TABLE orders" "CREATE SUBSCRIPTION builtin CONNECTION '$(format_dsn "$PUBLISHER_PORT")' PUBLICATION p" 2>/dev/null
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT srsubstate FROM pg_subscription_rel" r || fail_setup "built-in copy"
write_config; start_relay
wait_until 30 is_relay_streaming || fail_setup "relay start"
sed "s/port=$SUBSCRIBER_PORT/port=$DOWNSTREAM_PORT/; s/port=$PUBLISHER_PORT/port=$SUBSCRIBER_PORT/; s/:$RELAY_PORT/:$BUILTIN_PORT/; s/\"relay\"/\"cascade\"/" pgfanout.toml >cascade.toml
run_command check -c cascade.toml --create-tables
"$PGFANOUT" relay relay1 -c cascade.toml >cascade_relay.log 2>&1 &
"$PGFANOUT" apply s -c cascade.toml >cascade_applier.log 2>&1 &
run_command wait -c cascade.toml --timeout 20s || record_fault "the relay of the built-in subscriber does not start"
exit_with_result
