# Functions for scenarios with standbys and several relays. See ../lib.sh for the exit codes and the environment.
. "$(dirname "$0")/../lib.sh"
STANDBY_PORT=$((BASE_PORT + 10)) SUBSCRIBER_STANDBY_PORT=$((BASE_PORT + 11)) SECOND_STANDBY_PORT=$((BASE_PORT + 12)) PROXY_PORT=$((BASE_PORT + 13))
declare -A RELAY_PIDS=()

# create_standby NAME PORT PRIMARY_PORT
create_standby() {
  runuser -u postgres -- "$PG_BIN/pg_basebackup" -D "$1" -h 127.0.0.1 -p "$3" -c fast -R -N || fail_setup "pg_basebackup $1"
  printf '%s\n' "port=$2" "cluster_name='$1'" wal_retrieve_retry_interval=200ms >>"$1/postgresql.conf"
  DATA_DIRECTORIES+=("$1")
  run_pg_ctl "$1" start || fail_setup "start standby $1"
}
# wait_for_replay STANDBY_PORT PRIMARY_PORT
wait_for_replay() {
  local lsn; lsn=$(run_sql "$2" "SELECT pg_current_wal_lsn()")
  wait_until 30 has_result "$1" "SELECT pg_last_wal_replay_lsn() >= '$lsn'" t || fail_setup "replay of LSN $lsn on port $1"
}
promote_standby() { has_result "$1" "SELECT pg_promote()" t || fail_setup "promote the standby on port $1"; }
# format_hosts_dsn PORT...
format_hosts_dsn() {
  local hosts="" ports="" port
  for port in "$@"; do hosts+=,127.0.0.1 ports+=,$port; done
  echo "host=${hosts#,} port=${ports#,} user=postgres dbname=postgres"
}
# print_config RELAY_COUNT "PUBLISHER_PORT..." "SUBSCRIBER_PORT..." prints a file with subscription s.
# TOP_KEYS, RELAY_KEYS, PUBLICATIONS and SUBSCRIPTION_KEYS modify it.
print_config() {
  local index
  printf '%s\n' "${TOP_KEYS:-}" "[publisher]" "dsn = \"$(format_hosts_dsn $2)\""
  for index in $(seq "$1"); do
    printf '%s\n' "[[relay]]" "name = \"relay$index\"" "address = \"127.0.0.1:$((BASE_PORT + 20 + index))\"" "data_directory = \"relay$index\"" "${RELAY_KEYS:-}"
  done
  printf '%s\n' "[[subscription]]" 'name = "s"' "publications = [${PUBLICATIONS:-\"p\"}]" "dsn = \"$(format_hosts_dsn $3)\"" "${SUBSCRIPTION_KEYS:-}"
}
# start_relay NAME [ARGUMENT...]
start_relay() { "$PGFANOUT" relay "$@" >>"$1.log" 2>&1 & RELAY_PIDS[$1]=$!; }
# stop_relay NAME [SIGNAL]
stop_relay() { kill "-${2:-TERM}" "${RELAY_PIDS[$1]}"; wait "${RELAY_PIDS[$1]}" 2>/dev/null; }
# get_relay_field NAME FIELD
get_relay_field() { "$PGFANOUT" status --json | jq -r ".relays[] | select(.name == \"$1\") | .$2"; }
has_relay_state() { [ "$(get_relay_field "$1" state)" = "$2" ]; }
wait_for_relay() { wait_until 40 has_relay_state "$1" streaming || fail_setup "relay $1 is not streaming"; }
print_relays() { "$PGFANOUT" status --json | jq -c '.relays[] | {name, state, timeline, floor_lsn, end_lsn, error}'; }
has_exited() { ! kill -0 "$1" 2>/dev/null; }
count_rows() { run_sql "$1" "SELECT count(*) FROM ${2:-t}"; }
# insert_random_rows PORT TABLE ROW_COUNT writes about 1 KiB of WAL for each row.
insert_random_rows() {
  run_sql "$1" "INSERT INTO $2 SELECT (SELECT string_agg(md5(random()::text || i || j), '') FROM generate_series(1, 32) j) FROM generate_series(1, $3) i" || fail_setup "insert into $2"
}
# start_proxy LISTEN_PORT TARGET_PORT forwards connections. While the file proxy_rate exists, it holds the limit of each connection in bytes a second.
start_proxy() { python3 "$LIBRARY_DIRECTORY/proxy.py" "$1" "$2" "$WORK_DIRECTORY/proxy_rate" 2>>proxy.log & PROXY_PID=$!; }
