#!/usr/bin/env bash
# Promise: R6, R4, I1: after `resync` the relays follow the former primary that the operator has chosen.
# Trigger: the machine of the promoted publisher and relay1 fails, and the operator runs `resync` on the former primary. That machine then boots
#   again. CONTROL=1 starts only its relay. VARIANT=workaround removes its host from publisher.dsn first.
# Expected: relay1 follows the chosen primary, as relay2 does although it also reaches the abandoned successor. Actual: relay1 streams from that
#   successor, and refuses the applier, which exits with code 3. A second `resync` then copies the abandoned successor's rows.
# Cause: pollPeers (internal/relay/relay.go:237) takes over a peer's AcceptedIncarnation only if FindFormerPrimary has a result.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (value text)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
print_config 2 "$PUBLISHER_PORT $STANDBY_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; wait_for_relay relay1
start_relay relay2; wait_for_relay relay2
start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
sleep 3; wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"
run_pg_ctl publisher -m fast stop; promote_standby "$STANDBY_PORT"
run_sql "$STANDBY_PORT" "INSERT INTO t VALUES ('abandoned')"
wait_for_subscriber 30 || fail_setup "failover"
has_timeline() { [ "$(get_relay_field "$1" timeline)" = "$2" ]; }
wait_until 20 has_timeline relay1 2 || fail_setup "relay1 does not reach timeline 2"

stop_relay relay1; run_pg_ctl standby -m immediate stop; run_pg_ctl publisher start || fail_setup "start the former primary"
wait_until 30 has_state lost || fail_setup "status does not show the former primary"
stop_applier; "$PGFANOUT" resync s || fail_setup "resync"
start_applier; wait_for_subscriber 30 || fail_setup "copy from the former primary"

[ "${VARIANT:-}" != workaround ] || print_config 2 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
is_control || run_pg_ctl standby start || fail_setup "start the abandoned successor"
start_relay relay1
wait_until 15 has_exited "$APPLIER_PID"
query_publisher "INSERT INTO t VALUES ('current')"
if ! wait_until 5 has_result "$SUBSCRIBER_PORT" "TABLE t" current; then
  record_fault "the subscriber lacks a commit of the chosen primary: $(print_status)"; print_relays
  "$PGFANOUT" resync s; has_exited "$APPLIER_PID" && start_applier
  wait_for_subscriber 12; echo "wait after a second resync: exit code $?; rows: $(query_subscriber "TABLE t" | xargs); $(print_status)"
  "$PGFANOUT" status >status.log; echo "status: exit code $?"
fi
exit_with_result
