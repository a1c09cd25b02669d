# Functions for two relays and for alerts. See ../lib.sh for the exit codes and the environment.
# PROMETHEUS (default: from PATH) and ALERT_RULES (deploy/prometheus/alerts.yml) are needed by the scripts that test alerts.
. "$(dirname "$0")/../lib.sh"
SECOND_RELAY_PORT=$((BASE_PORT + 5)) PROXY_PORT=$((BASE_PORT + 12))
RELAY_METRICS=127.0.0.1:$((BASE_PORT + 20)) APPLIER_METRICS=127.0.0.1:$((BASE_PORT + 21)) SECOND_RELAY_METRICS=127.0.0.1:$((BASE_PORT + 22))
PROMETHEUS_ADDRESS=127.0.0.1:$((BASE_PORT + 23))
declare -A RELAY_PIDS

# write_configuration writes pgfanout.toml with relay1, relay2 and subscription s. GLOBAL_KEYS and SUBSCRIPTION_KEYS modify the file.
write_configuration() {
  printf '%s\n' "${GLOBAL_KEYS:-}" "[publisher]" "dsn = \"$(format_dsn "$PUBLISHER_PORT")\"" \
    "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" 'data_directory = "relay1"' 'segment_size = "1MiB"' "metrics_address = \"$RELAY_METRICS\"" \
    "[[relay]]" 'name = "relay2"' "address = \"127.0.0.1:$SECOND_RELAY_PORT\"" 'data_directory = "relay2"' 'segment_size = "1MiB"' "metrics_address = \"$SECOND_RELAY_METRICS\"" \
    "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT")\"" "metrics_address = \"$APPLIER_METRICS\"" "${SUBSCRIPTION_KEYS:-}" >pgfanout.toml
}
# start_relay NAME [FLAG...]
start_relay() { "$PGFANOUT" relay "$@" >>"$1.log" 2>&1 & RELAY_PIDS[$1]=$!; }
stop_relay() { kill "${RELAY_PIDS[$1]}"; wait "${RELAY_PIDS[$1]}"; }
wait_until_healthy() { wait_until 40 "$PGFANOUT" status >/dev/null 2>&1 && wait_for_subscriber 30; }
# get_metric ADDRESS SERIES_PREFIX
get_metric() { curl -s "http://$1/metrics" | awk -v prefix="$2" 'index($0, prefix) == 1 { printf "%.0f\n", $NF }'; }
get_readiness() { curl -s -w '%{http_code}' "http://$1/readyz" | tr '\n' ' '; }
# start_prometheus TARGET... evaluates ALERT_RULES with every "for" and every threshold in seconds divided by 20.
start_prometheus() {
  local targets; targets=$(printf '"%s",' "$@")
  PROMETHEUS=${PROMETHEUS:-$(command -v prometheus)} || fail_setup "set PROMETHEUS to the Prometheus server"
  [ -f "${ALERT_RULES:-}" ] || fail_setup "set ALERT_RULES to the absolute path of deploy/prometheus/alerts.yml"
  perl -pe 's/for: (\d+)m/"for: " . $1 * 3 . "s"/e; s/(_seconds\)? > )(\d+)/$1 . $2 \/ 20/e' "$ALERT_RULES" >alerts.yml
  printf '%s\n' 'global: {scrape_interval: 500ms, evaluation_interval: 500ms}' 'rule_files: [alerts.yml]' \
    "scrape_configs: [{job_name: pgfanout, static_configs: [{targets: [${targets%,}]}]}]" >prometheus.yml
  "$PROMETHEUS" --config.file=prometheus.yml --storage.tsdb.path=tsdb --web.listen-address="$PROMETHEUS_ADDRESS" >prometheus.log 2>&1 &
  wait_until 40 has_series 'up == 1' || fail_setup "Prometheus scrapes no target"
}
query_prometheus() { curl -s "http://$PROMETHEUS_ADDRESS/api/v1/query" --data-urlencode "query=$1"; }
has_series() { [ "$(query_prometheus "$1" | jq '.data.result | length > 0' 2>/dev/null)" = true ]; }
list_alerts() { query_prometheus ALERTS | jq -c '[.data.result[].metric | .alertname + ":" + .alertstate]'; }
