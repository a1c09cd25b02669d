# Functions for subscribers without records of their columns.
. "$(dirname "$0")/../lib/known.sh"
# create_subscription leaves subscription s without an applier, after an adoption or, with VARIANT=restore or rename, after a dump and restore of the subscriber.
create_subscription() {
  if [[ ${VARIANT:-} = @(restore|rename) ]]; then
    start_replication
    stop_applier
    "$PG_BIN/pg_dump" "$(format_dsn "$SUBSCRIBER_PORT")" >dump.sql || fail_setup "pg_dump"
    "$PG_BIN/psql" -Xq "$(format_dsn "$SUBSCRIBER_PORT") dbname=template1" -c "DROP DATABASE postgres (FORCE)" -c "CREATE DATABASE postgres" &&
      query_subscriber <dump.sql >/dev/null || fail_setup "restore"
  else
    query_subscriber "CREATE SUBSCRIPTION builtin CONNECTION '$(format_dsn "$PUBLISHER_PORT")' PUBLICATION p" 2>/dev/null
    wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT DISTINCT srsubstate FROM pg_subscription_rel" r || fail_setup "built-in copy"
    write_config; start_relay
    wait_until 30 is_relay_streaming && "$PGFANOUT" adopt s --from-subscription builtin || fail_setup "adopt"
  fi
}
start_subscription() { create_subscription; start_applier; require_subscriber; }
