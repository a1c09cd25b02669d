#!/usr/bin/env bash
# Promise: M3 (an alert fires on lag above 60 s), and K3 (lag_seconds is the age of the last applied change). The times of the
#   rules are divided by 20; see start_prometheus.
# Trigger: the relay falls behind the publisher, here because its link carries less than the WAL rate. CONTROL=1 does not limit the link.
# Expected: lag_seconds grows with the subscriber's real lag, and an alert fires.
# Actual: lag_seconds and pgfanout_apply_last_entry_age_seconds keep returning to about 0, and no alert fires.
# Cause: internal/relay/ingest/ingest.go:186 (writeHeartbeat) stamps a heartbeat with time.Now() also while the relay decodes old WAL,
#   and internal/apply/order/record.go:125 takes that as the applied time. No rule examines the relay's lag.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id serial PRIMARY KEY, created_at timestamptz DEFAULT clock_timestamp())"
query_publisher "CREATE PUBLICATION p FOR TABLE orders" "CREATE TABLE report (line text)"
python3 "$LIBRARY_DIRECTORY/proxy.py" "$PROXY_PORT" "$PUBLISHER_PORT" "$WORK_DIRECTORY/proxy_rate" 2>proxy.log &
PUBLISHER_DSN=$(format_dsn "$PROXY_PORT") RELAY_KEYS="metrics_address = \"$RELAY_METRICS\"" SUBSCRIPTION_KEYS="metrics_address = \"$APPLIER_METRICS\""
wait_until 10 has_result "$PROXY_PORT" "SELECT 1" 1 2>/dev/null
start_replication
start_prometheus "$RELAY_METRICS" "$APPLIER_METRICS"
is_control || echo 100000 >proxy_rate
echo "INSERT INTO orders DEFAULT VALUES; INSERT INTO report SELECT repeat('x', 1000) FROM generate_series(1, 100);" >load.sql
"$PG_BIN/pgbench" -n -R 10 -T 100 -f load.sql "$(format_dsn "$PUBLISHER_PORT")" >pgbench.log 2>&1 &
HAS_FIRED=true; wait_until 40 has_series 'ALERTS{alertstate="firing"}' || HAS_FIRED=false
REAL_LAG=$(query_subscriber "SELECT extract(epoch FROM now() - max(created_at))::int FROM orders")
echo "age of the subscriber's newest row: $REAL_LAG s; status: $("$PGFANOUT" status s --json | jq -c '.subscriptions[0] | {state, lag_seconds, lag_bytes}'); alerts: $(list_alerts)"
[ "$REAL_LAG" -lt 25 ] || $HAS_FIRED || record_fault "no alert fires at a lag of $REAL_LAG s (the rule's threshold is 3 s, for 15 s)"
exit_with_result
