#!/usr/bin/env bash
# Promise: M3 (an alert fires on lag above 60 s), M2 (last_entry_age_seconds is the age of the last applied entry). The rules' times are divided by 20; see start_prometheus.
# Trigger: the applier restarts during a copy that pauses the stream, here for a changed row filter. CONTROL=1 leaves the applier running.
# Expected: PgfanoutSubscriptionLagging fires, because the subscriber's readers get no commit of any table meanwhile.
# Actual: pgfanout_apply_last_entry_age_seconds stays 0, so no alert is even pending, however long the pause is; /readyz is 200.
# Cause: statusTracker.total.Time (internal/apply/status/status.go) is set only by a batch of this process, and internal/apply/status/metrics.go exports an unknown age as 0.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int, region int, PRIMARY KEY (id, region))" "CREATE TABLE payments (id int PRIMARY KEY)"
query_publisher "INSERT INTO orders SELECT id, id % 2 FROM generate_series(1, 200000) id" "CREATE PUBLICATION p FOR TABLE orders WHERE (region IN (0, 1)), payments"
RELAY_KEYS="metrics_address = \"$RELAY_METRICS\"" SUBSCRIPTION_KEYS="metrics_address = \"$APPLIER_METRICS\""
start_replication
stop_applier; echo 'max_copy_rate = "4KiB"' >>pgfanout.toml; start_applier
query_publisher "INSERT INTO payments VALUES (0)"
wait_for_subscriber 30 || fail_setup "first payment"
query_publisher "ALTER PUBLICATION p SET TABLE orders WHERE (region % 100 = 0), payments" "INSERT INTO payments SELECT generate_series(1, 100)"
wait_until 20 has_state copying || fail_setup "start of the copy"
is_control || { sleep 3; stop_applier; start_applier; }
start_prometheus "$RELAY_METRICS" "$APPLIER_METRICS"
wait_until 45 has_series 'ALERTS{alertstate="firing"}' ||
  record_fault "no alert fires 45 s (15 min at the rules' scale) after a commit that has not arrived"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM payments" 1 || fail_setup "the commit has arrived, so the stream did not lag"
echo "state: $(get_status_field state), lag_bytes: $(get_status_field lag_bytes), /readyz: $(get_readiness "$APPLIER_METRICS")," \
  "last_entry_age_seconds: $(get_metric "$APPLIER_METRICS" pgfanout_apply_last_entry_age_seconds), alerts: $(list_alerts)"
exit_with_result
