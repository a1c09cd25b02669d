#!/usr/bin/env bash
# Promise: M3; docs/monitoring.md has a rule for "a transaction that has been prepared for 15 minutes". The times of the rules
#   are divided by 20; see start_prometheus.
# Trigger: with two_phase = false, a transaction of the slice stays prepared on the publisher. CONTROL=1 uses two_phase = true.
# Expected: an alert fires, because that transaction retains the slot's log until the slot is lost (docs/scale.md).
# Actual: pgfanout_slot_oldest_prepared_age_seconds is 0, and no alert is pending.
# Cause: internal/relay/metrics.go:81 takes the age only from the applier's report; the relay exports no age of its own PREPAREs.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE payments (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE payments"
RELAY_KEYS="metrics_address = \"$RELAY_METRICS\"" SUBSCRIPTION_KEYS="metrics_address = \"$APPLIER_METRICS\""
is_control || SUBSCRIPTION_KEYS+=$'\ntwo_phase = false'
start_replication
start_prometheus "$RELAY_METRICS" "$APPLIER_METRICS"
query_publisher "BEGIN" "INSERT INTO payments VALUES (1)" "PREPARE TRANSACTION 'payment_1'"
wait_until 70 has_series 'ALERTS{alertstate="firing"}' || record_fault "no alert fires 70 s (23 min at the rules' scale) after the PREPARE"
echo "alerts: $(list_alerts)"
exit_with_result
