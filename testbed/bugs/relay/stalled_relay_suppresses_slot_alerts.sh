#!/usr/bin/env bash
# Promise: M3 (alerts fire at 75% of a limit and on a loss). The rules' times are divided by 20; see start_prometheus.
# Trigger: relay2 cannot reach the publisher but still serves its metrics, while relay1 streams. CONTROL=1 keeps that link.
#   By default the slot then retains over 75% of max_log_size. VARIANT=lost runs `resync` for a slot that was lost before.
# Expected: PgfanoutSlotNearMaxLogSize fires; PgfanoutSlotLost ends after `resync`.
# Actual: the slot is lost without PgfanoutSlotNearMaxLogSize; PgfanoutSlotLost asks for a `resync` of a streaming subscription.
# Cause: internal/relay/metrics.go exports the outdated slot gauges of a stalled relay, and deploy/prometheus/alerts.yml aggregates them
#   with those of the streaming one: max of remaining_log_bytes, max of state="lost".
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY, payload uuid[])"
query_publisher "CREATE PUBLICATION p FOR TABLE orders" "CREATE SEQUENCE order_ids"
TOP_KEYS='max_log_size = "32MiB"' write_monitored_config
socat "TCP-LISTEN:$PROXY_PORT,fork,reuseaddr" "TCP:127.0.0.1:$PUBLISHER_PORT" 2>/dev/null & PROXY_PID=$!
sed "s/port=$PUBLISHER_PORT/port=$PROXY_PORT/" pgfanout.toml >relay2.toml
start_relay relay1; start_relay relay2 -c relay2.toml; start_applier
# insert_mebibyte commits about 1 MiB of incompressible values.
insert_mebibyte() { query_publisher "INSERT INTO orders SELECT nextval('order_ids'), array_agg(gen_random_uuid()) FROM generate_series(0, 65535) n GROUP BY n / 64"; sleep 0.1; }
is_firing() { has_series "ALERTS{alertname=\"$1\", alertstate=\"firing\"}"; }
is_resolved() { ! is_firing "$1"; }
is_second_relay_stalled() { [ "$(get_metric "$SECOND_RELAY_METRICS" 'pgfanout_relay_state{state="streaming"}')" = 0 ]; }
cut_second_relay() { is_control || { kill $(ps -o pid= --ppid "$PROXY_PID") "$PROXY_PID"; wait_until 20 is_second_relay_stalled || fail_setup "stall of relay2"; }; }
fill_until_lost() { for _ in $(seq 60); do has_state lost && return; insert_mebibyte; done; wait_until 10 has_state lost; }
insert_mebibyte
wait_until_healthy || fail_setup "first start"
start_prometheus "$RELAY_METRICS" "$SECOND_RELAY_METRICS" "$APPLIER_METRICS"
case ${VARIANT:-} in
lost)
  stop_applier; fill_until_lost || fail_setup "loss of the slot"
  wait_until 20 has_series 'sum(pgfanout_slot_state{state="lost"}) == 2' || fail_setup "loss on both relays"
  cut_second_relay
  "$PGFANOUT" resync s && start_applier && wait_for_subscriber 40 || fail_setup "resync"
  wait_until 20 is_resolved PgfanoutSlotLost || record_fault "PgfanoutSlotLost fires in state $(get_status_field state)" ;;
*)
  cut_second_relay
  stop_applier
  until [ "$(get_metric "$RELAY_METRICS" pgfanout_slot_remaining_log_bytes)" -lt $((5 << 20)) ]; do insert_mebibyte; done
  if ! wait_until 20 is_firing PgfanoutSlotNearMaxLogSize; then
    alerts=$(list_alerts)
    ! fill_until_lost || record_fault "the slot is lost without an alert for max_log_size; alerts at 85%: $alerts"
  fi ;;
esac
exit_with_result
