# Functions for scenarios with one standby. See ../lib.sh for the exit codes and the environment.
. "$(dirname "$0")/../lib.sh"
STANDBY_PORT=$((BASE_PORT + 10))

# create_standby PRIMARY_PORT
create_standby() {
  runuser -u postgres -- "$PG_BIN/pg_basebackup" -D standby -h 127.0.0.1 -p "$1" -c fast -R -N || fail_setup pg_basebackup
  printf '%s\n' "port=$STANDBY_PORT" "cluster_name='standby'" wal_retrieve_retry_interval=200ms >>standby/postgresql.conf
  DATA_DIRECTORIES+=(standby)
  run_pg_ctl standby start || fail_setup "start the standby"
}
# promote_standby PRIMARY_NAME PRIMARY_PORT stops the primary once the standby has all its WAL.
promote_standby() {
  local lsn; lsn=$(run_sql "$2" "SELECT pg_current_wal_lsn()")
  wait_until 30 has_result "$STANDBY_PORT" "SELECT pg_last_wal_replay_lsn() >= '$lsn'" t || fail_setup "replay of LSN $lsn"
  run_pg_ctl "$1" -m fast stop && has_result "$STANDBY_PORT" "SELECT pg_promote()" t || fail_setup promotion
}
format_hosts_dsn() { echo "host=127.0.0.1,127.0.0.1 port=$1,$STANDBY_PORT user=postgres dbname=postgres"; }
# start_processes PUBLISHER_DSN SUBSCRIBER_DSN replicates publication p as subscription s.
start_processes() {
  printf '%s\n' "[publisher]" "dsn = \"$1\"" "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" 'data_directory = "relay"' \
    "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$2\"" "${SUBSCRIPTION_KEYS:-}" >pgfanout.toml
  "$PGFANOUT" relay relay1 >>relay.log 2>&1 & RELAY_PID=$!
  start_applier
  wait_for_subscriber 30 || fail_setup "initial copy"
}
