#!/usr/bin/env bash
# Promise: R7, R4: only a former primary of a subscriber is refused, and the printed remedy ends that refusal.
# Trigger: a subscriber with two hosts in dsn has failed over to host 2. Host 2 is then lost, and the operator follows the remedy: remove it from dsn,
#   and continue on host 1. Host 2 is built again as a standby of host 1, and is listed again. CONTROL=1 gives that standby a new address.
#   VARIANT=dump instead moves the database by dump and restore to a new cluster on host 1, which also starts at timeline 1.
#   VARIANT=demoted restarts host 2 with its own data as a standby of host 1, which must stay refused as a former primary.
# Expected: the applier continues on host 1, which it has written last. Actual: the applier, resync and the other commands refuse host 1 as a
#   former primary, and call the running standby an unreachable primary. The remedy ends that only while the standby is not listed.
# Cause: with one host in dsn, checkConnection (internal/apply/failover/failover.go) sends no PrimaryRequest, so the relays keep host 2 and its timeline.
#   IsSupersededBy (internal/protocol/primary.go) uses that record again once its address is listed, even if that host answers as a standby.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
write_config_for_hosts() { print_config 1 "$PUBLISHER_PORT" "$*" >pgfanout.toml; }
write_config_for_hosts "$SUBSCRIBER_PORT" "$SUBSCRIBER_STANDBY_PORT"
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
run_pg_ctl subscriber -m fast stop; promote_standby "$SUBSCRIBER_STANDBY_PORT"
query_publisher "INSERT INTO t VALUES (1)"
wait_for_subscriber 30 || fail_setup "failover of the subscriber"

stop_applier
if [ "${VARIANT:-}" = demoted ]; then
  run_pg_ctl standby -m fast stop; runuser -u postgres -- touch standby/standby.signal
  run_pg_ctl subscriber start && run_pg_ctl standby start || fail_setup "start both hosts"
  start_applier
  query_publisher "INSERT INTO t VALUES (2)"
  wait_until 40 grep -q "is a former primary on timeline 1" applier.log || record_fault "the applier does not refuse the former primary: $(print_status)"
  "$PGFANOUT" resync s 2>&1 | grep "is a former primary on timeline 1" || record_fault "resync does not refuse the former primary"
  [ "$(count_rows "$SUBSCRIBER_PORT")" = 0 ] || record_fault "the applier has written the former primary"
  exit_with_result
fi
case ${VARIANT:-} in
  dump) # a major upgrade by dump and restore, which starts at timeline 1
    "$PG_BIN/pg_dump" "$(format_dsn "$SUBSCRIBER_STANDBY_PORT")" >dump.sql || fail_setup pg_dump
    run_pg_ctl standby -m fast stop; rm -rf subscriber
    start_server subscriber "$SUBSCRIBER_PORT"; query_subscriber <dump.sql >/dev/null || fail_setup "restore of the dump" ;;
  *) run_pg_ctl standby -m immediate stop; run_pg_ctl subscriber start ;;
esac
rm -rf standby
write_config_for_hosts "$SUBSCRIBER_PORT"; start_applier
query_publisher "INSERT INTO t VALUES (2)"
wait_for_subscriber 30 || fail_setup "stream to the remaining host"

new_port=$SUBSCRIBER_STANDBY_PORT; is_control && new_port=$SECOND_STANDBY_PORT
create_standby standby "$new_port" "$SUBSCRIBER_PORT"
stop_applier; write_config_for_hosts "$SUBSCRIBER_PORT" "$new_port"; start_applier
query_publisher "INSERT INTO t VALUES (3)"
if ! wait_for_subscriber 30; then
  record_fault "the subscriber has $(count_rows "$SUBSCRIBER_PORT") of 3 rows: $(print_status)"
  "$PGFANOUT" resync s >resync.log 2>&1 || record_fault "resync: $(cut -c1-200 resync.log)"
fi
exit_with_result
