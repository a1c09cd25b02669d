#!/usr/bin/env bash
# Promise: M1 (/readyz is 200 only if streaming or copying), M2 (pgfanout_slot_state is the state of `status`), I1, K14.
# Trigger: the relay loses the publisher, which keeps committing: here its role gets NOLOGIN and its connections end.
# Expected: as in `status`, the subscription is disconnected in /readyz, pgfanout_apply_state and pgfanout_slot_state.
# Actual: only `status` says so. /readyz is 200, both metrics are "streaming" and pgfanout_slot_lag_bytes stays constant, for as
#   long as the outage lasts, so neither PgfanoutSubscriptionDisconnected nor PgfanoutSubscriptionLagging can fire.
# Cause: internal/cli/status/merge.go:111 derives the state from the stalled relay in the command only;
#   internal/relay/status.go:90 and internal/apply/status/report.go do not.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY)"
query_publisher "CREATE PUBLICATION p FOR TABLE orders" "CREATE ROLE replicator LOGIN SUPERUSER"
PUBLISHER_DSN="host=127.0.0.1 port=$PUBLISHER_PORT user=replicator dbname=postgres"
RELAY_KEYS="metrics_address = \"$RELAY_METRICS\"" SUBSCRIPTION_KEYS="metrics_address = \"$APPLIER_METRICS\""
start_replication
if ! is_control; then
  query_publisher "ALTER ROLE replicator NOLOGIN"; wait_for_subscriber 5; sleep 1
  query_publisher "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'replicator'" >/dev/null
  wait_until 30 has_state disconnected || fail_setup "status does not show disconnected"
fi
query_publisher "INSERT INTO orders VALUES (1)"
if ! wait_until 25 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM orders" 1; then
  print_status
  echo "pgfanout_slot_lag_bytes: $(get_metric "$RELAY_METRICS" pgfanout_slot_lag_bytes)"
  [[ $(get_readiness "$APPLIER_METRICS") == *503 ]] || record_fault "the applier's /readyz is \"$(get_readiness "$APPLIER_METRICS")\" 25 s after a commit that has not arrived"
  [ "$(get_metric "$RELAY_METRICS" 'pgfanout_slot_state{state="streaming"')" = 0 ] || record_fault "pgfanout_slot_state is streaming"
  [ "$(get_metric "$APPLIER_METRICS" 'pgfanout_apply_state{state="streaming"')" = 0 ] || record_fault "pgfanout_apply_state is streaming"
fi
exit_with_result
