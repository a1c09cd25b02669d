#!/usr/bin/env bash
# Promise: M3 (an alert fires on lag above 60 s). The times of the rules are divided by 20; see start_prometheus.
# Trigger: a row filter gets an expression that does not imply the earlier one. The automatic copy pauses the stream, and lasts longer than the
#   rule's threshold and "for" together. CONTROL=1 causes the same lag by a slow replica trigger instead.
# Expected: an alert fires, because the subscriber's readers get no commit of any table meanwhile.
# Actual: no alert is even pending, /readyz is 200 and `status` exits with 0, however long the pause is.
# Cause: deploy/prometheus/alerts.yml:54 restricts PgfanoutSubscriptionLagging to state="streaming", and no rule covers "copying".
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int, region int, PRIMARY KEY (id, region))" "CREATE TABLE payments (id int PRIMARY KEY)"
query_publisher "INSERT INTO orders SELECT id, id % 2 FROM generate_series(1, 200000) id" "CREATE PUBLICATION p FOR TABLE orders WHERE (region IN (0, 1)), payments"
RELAY_KEYS="metrics_address = \"$RELAY_METRICS\"" SUBSCRIPTION_KEYS="metrics_address = \"$APPLIER_METRICS\""
start_replication
stop_applier; echo 'max_copy_rate = "4KiB"' >>pgfanout.toml; start_applier
start_prometheus "$RELAY_METRICS" "$APPLIER_METRICS"
query_publisher "INSERT INTO payments VALUES (0)"
wait_for_subscriber 30 || fail_setup "first payment"
if is_control; then
  query_subscriber "CREATE FUNCTION delay_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1); RETURN NEW; END'" \
    "CREATE TRIGGER delay_row BEFORE INSERT ON payments FOR EACH ROW EXECUTE FUNCTION delay_row()" "ALTER TABLE payments ENABLE ALWAYS TRIGGER delay_row"
else
  query_publisher "ALTER PUBLICATION p SET TABLE orders WHERE (region % 100 = 0), payments"
fi
query_publisher "INSERT INTO payments SELECT generate_series(1, 100)"
wait_until 45 has_series 'ALERTS{alertstate="firing"}' ||
  record_fault "no alert fires 45 s (15 min at the rules' scale) after a commit that has not arrived"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM payments" 1 || fail_setup "the commit has arrived, so the stream did not lag"
echo "state: $(get_status_field state), /readyz: $(get_readiness "$APPLIER_METRICS"), last_entry_age_seconds: $(get_metric "$APPLIER_METRICS" pgfanout_apply_last_entry_age_seconds), alerts: $(list_alerts)"
exit_with_result
