#!/usr/bin/env bash
# Promise: M2 (pgfanout_slot_remaining_log_bytes is the distance to the limit), M3 (an alert fires at 75% of a limit), and
#   UNTIL CAP of `status`. The times of the rules are divided by 20; see start_prometheus.
# Trigger: a batch job writes much WAL for an unpublished table. Then the subscriber goes offline, and published changes fill
#   max_log_size. CONTROL=1 omits the batch job.
# Expected: PgfanoutSlotNearMaxLogSize fires before the slot is lost.
# Actual: the metric and `status` show most of the limit as remaining until the moment of the loss, and the alert never fires.
# Cause: internal/relay/status.go:107 (estimateRetainedSize) assumes that the log's size is proportional to the WAL that it
#   covers, while the loss is decided by the real sizes of the segments.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id serial PRIMARY KEY, detail text)"; query_publisher "CREATE PUBLICATION p FOR TABLE orders" "CREATE TABLE report (line text)"
RELAY_KEYS=$(printf 'metrics_address = "%s"\nsegment_size = "1MiB"' "$RELAY_METRICS")
start_replication
sed -i '1i max_log_size = "32MiB"' pgfanout.toml
start_prometheus "$RELAY_METRICS"
insert_orders() { query_publisher "INSERT INTO orders (detail) SELECT (SELECT string_agg(md5(random()::text || i || j), '') FROM generate_series(1, 32) j) FROM generate_series(1, $1) i"; }
insert_orders 1
is_control || query_publisher "INSERT INTO report SELECT repeat('x', 1000) FROM generate_series(1, 100000)"
insert_orders 1
END_LSN=$(query_publisher "SELECT pg_current_wal_lsn()")
wait_for_subscriber 30 || fail_setup "catch-up"
has_current_slot() { has_result "$PUBLISHER_PORT" "SELECT '$(get_status_field restart_lsn)' >= '$END_LSN'::pg_lsn" t; }
wait_until 30 has_current_slot || fail_setup "restart_lsn does not reach $END_LSN"
stop_applier
HAS_FIRED=false
for step in $(seq 200); do
  REMAINING_BYTES=$(get_metric "$RELAY_METRICS" pgfanout_slot_remaining_log_bytes) LOG_BYTES=$(get_metric "$RELAY_METRICS" pgfanout_relay_log_size_bytes)
  [ "$(get_metric "$RELAY_METRICS" 'pgfanout_slot_state{state="lost"')" = 1 ] && break
  LAST_SAMPLE="remaining_log_bytes $REMAINING_BYTES, log_size_bytes $LOG_BYTES"
  has_series 'ALERTS{alertstate="firing", alertname=~"PgfanoutSlotNear.*"}' && HAS_FIRED=true
  if [ "$LOG_BYTES" -lt 24000000 ]; then insert_orders 1000; else insert_orders 500; sleep 1; fi
done
has_state lost || fail_setup "the slot is not lost"
echo "last sample before the loss: $LAST_SAMPLE; $(get_status_field error)"
$HAS_FIRED || record_fault "the slot was lost without the alert at 75% of max_log_size"
exit_with_result
