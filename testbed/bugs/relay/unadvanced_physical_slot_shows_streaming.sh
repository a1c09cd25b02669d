#!/usr/bin/env bash
# Promise: R1 (only a stopped relay loses WAL to max_slot_wal_keep_size), I1 (a stall says why), M3.
# Trigger: the publisher refuses new connections of the relay's role, as after an expired password, and the relay's SQL sessions end while its
#   walsender stays. The publisher keeps committing. With VARIANT=privilege the role loses REPLICATION instead. CONTROL=1 only ends the sessions.
# Expected: the relay is stalled and names the cause. Its applier still receives the commits, promote refuses, and the relay recovers with the role.
# Actual: it stays streaming until its physical slot is invalidated, after which every subscription is lost.
# Cause: findStall in internal/relay/progress.go ignores a failed poll and a failed advance for as long as WAL is decoded.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE ROLE relay LOGIN SUPERUSER" "CREATE TABLE t (id serial PRIMARY KEY)" "CREATE PUBLICATION p FOR TABLE t"
PUBLISHER_DSN="$(format_dsn "$PUBLISHER_PORT") user=relay" start_replication
attribute=NOLOGIN cause="not permitted to log in"
[ "${VARIANT:-}" != privilege ] || attribute=NOSUPERUSER cause="permission denied"
is_control || query_publisher "ALTER ROLE relay $attribute"
query_publisher "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'relay' AND backend_type <> 'walsender'" >/dev/null
insert_row() { query_publisher "INSERT INTO t DEFAULT VALUES"; }
has_reported_cause() { insert_row; has_relay_state relay1 stalled && get_relay_field relay1 error | grep "$cause"; }
is_control || wait_until 15 has_reported_cause || record_fault "the relay reports no cause: $(print_relays)"
insert_row
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" "$(count_rows "$PUBLISHER_PORT")" || record_fault "the applier has stopped: $(print_status)"
if ! is_control && [ "$attribute" = NOLOGIN ]; then
  while query_publisher "SELECT pg_logical_emit_message(true, '', '')" >/dev/null; do sleep 0.5; done &
  "$PGFANOUT" promote s --timeout 3s >promote.log 2>&1
  grep "is not final" promote.log || record_fault "promote has taken the growing change log as final: $(cat promote.log)"
fi
query_publisher "ALTER ROLE relay LOGIN SUPERUSER"
wait_until 30 has_relay_state relay1 streaming && wait_for_subscriber 30 || record_fault "the relay has not recovered: $(print_relays)"
exit_with_result
