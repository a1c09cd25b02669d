#!/usr/bin/env bash
# Promise: R6, R4, I1: after `resync` has chosen a former primary, no relay, applier or command uses the abandoned successor.
# Trigger: the site of the primary and relay2 fails, and the standby is promoted. Its site, with relay1, then fails too, the first one returns, and the
#   operator runs `resync`. relay2 has never seen the successor. The second site then returns.
#   With VARIANT=isolated, relay1 reaches neither the chosen primary nor its peer, which stops for a while. With VARIANT=failover the chosen primary
#   is then replaced by a standby of its own, which repeats the abandoned timeline. With VARIANT=reverse it fails, and the operator chooses the successor again.
# Expected: the subscriber has the rows of the chosen primary, also after another `resync`. CONTROL=1 leaves the successor stopped.
# Actual: the relays follow the higher timeline, and the slot is lost.
# Cause: only a relay that had seen the successor knew of the choice.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (value text)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
print_config 2 "$PUBLISHER_PORT $STANDBY_PORT $SECOND_STANDBY_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; wait_for_relay relay1
start_relay relay2; wait_for_relay relay2
start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
sleep 3; wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"
stop_relay relay2; run_pg_ctl publisher -m fast stop; promote_standby "$STANDBY_PORT"
run_sql "$STANDBY_PORT" "INSERT INTO t VALUES ('abandoned')"
wait_for_subscriber 30 || fail_setup "failover"

stop_applier; stop_relay relay1; run_pg_ctl standby -m immediate stop; run_pg_ctl publisher start || fail_setup "start the former primary"
start_relay relay2; wait_for_relay relay2
"$PGFANOUT" resync s || fail_setup "resync"
start_applier; wait_for_subscriber 30 || fail_setup "copy from the former primary"

# expect_value PORT VALUE makes VALUE the only row, and expects that on the subscriber.
expect_value() {
  run_sql "$1" "TRUNCATE t; INSERT INTO t VALUES ('$2')" || fail_setup "insert $2"
  wait_for_subscriber 30 && has_result "$SUBSCRIBER_PORT" "TABLE t" "$2" && return
  record_fault "expected row $2, actual '$(query_subscriber "TABLE t" | xargs)': $(print_status)"; print_relays; exit_with_result
}
is_control || run_pg_ctl standby start || fail_setup "start the abandoned successor"
if [ "${VARIANT:-}" = isolated ] && ! is_control; then
  print_config 2 "$STANDBY_PORT" "$SUBSCRIBER_PORT" | sed "s/:$((BASE_PORT + 22))\"/:$PROXY_PORT\"/" >relay1.toml
  start_relay relay1 -c relay1.toml
else
  start_relay relay1
fi
wait_for_relay relay1
stop_applier; start_applier
if [ "${VARIANT:-}" = isolated ]; then
  stop_relay relay2
  ! wait_until 15 has_exited "$APPLIER_PID" || record_fault "the applier exits while only relay1 answers: $(print_status)"
  is_control || ! wait_for_subscriber 2 || record_fault "wait succeeds while only relay1 answers"
  start_relay relay2; wait_for_relay relay2; wait_until 20 has_state streaming
fi
expect_value "$PUBLISHER_PORT" after_return
sleep 8 # the applier compares the relays
expect_value "$PUBLISHER_PORT" after_comparison
"$PGFANOUT" verify s || record_fault "verify: exit code $?"
stop_applier; "$PGFANOUT" resync s || record_fault "second resync"
start_applier; expect_value "$PUBLISHER_PORT" after_resync

case ${VARIANT:-} in
  failover)
    create_standby second_standby "$SECOND_STANDBY_PORT" "$PUBLISHER_PORT"
    expect_value "$PUBLISHER_PORT" before_failover; sleep 3; wait_for_replay "$SECOND_STANDBY_PORT" "$PUBLISHER_PORT"
    run_pg_ctl publisher -m fast stop; promote_standby "$SECOND_STANDBY_PORT"
    wait_until 20 has_result "$SECOND_STANDBY_PORT" "SELECT count(*) > 0 FROM pg_stat_replication" t
    expect_value "$SECOND_STANDBY_PORT" after_failover
    ;;
  reverse)
    run_pg_ctl publisher -m immediate stop; ! is_control || run_pg_ctl standby start
    wait_until 30 has_state lost || record_fault "status does not show the former primary: $(print_status)"
    has_result "$SUBSCRIBER_PORT" "TABLE t" after_resync || record_fault "the subscriber has followed the successor without a resync"
    stop_applier; wait_until 10 "$PGFANOUT" resync s || record_fault "third resync"
    start_applier; expect_value "$STANDBY_PORT" after_reversal
    run_pg_ctl publisher start; sleep 2
    expect_value "$STANDBY_PORT" after_second_return
    ;;
esac
exit_with_result
