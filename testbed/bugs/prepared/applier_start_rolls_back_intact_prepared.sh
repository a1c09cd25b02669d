#!/usr/bin/env bash
# Promise: P3, B6: a prepared transaction survives restarts and failovers, and ends once, with the publisher's outcome. W6 lists no such rollback.
# Trigger: while the applier and the relay are stopped, a PostgreSQL 17 or 18 subscriber crashes outside any checkpoint, and is then restarted
#   cleanly. The applier starts before the relay. The control omits the clean restart.
#   VARIANT=failover has no crash, and the relay runs: a standby that once had a clean restart is promoted, and the PREPARE is older than max_log_size.
# Expected: the transaction stays prepared, as with 0.3.0.
# Actual: the applier rolls back every transaction in doubt, and their locks are free until a relay returns. In the variant it is never prepared
#   again, and the slot is lost.
# Cause: order.Recover rolls back for MayHaveRestoredPrepares before it knows that it can prepare again. ReadCrashState in
#   internal/apply/store/durable.go also sets that after a promotion, which empties unlogged tables but keeps the statistics.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE padding (data text)"; query_publisher "CREATE PUBLICATION p FOR TABLE t, padding"
ports=$SUBSCRIBER_PORT
if [ "${VARIANT:-}" = failover ]; then
  create_standby subscriber_standby "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"; ports+=" $SUBSCRIBER_STANDBY_PORT"
  query_subscriber CHECKPOINT; wait_for_replay "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
  is_control || run_pg_ctl subscriber_standby -m fast restart || fail_setup "restart the standby"
fi
TOP_KEYS='max_log_size = "16MiB"' RELAY_KEYS='segment_size = "1MiB"' print_config 1 "$PUBLISHER_PORT" "$ports" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'"
wait_for_subscriber 20 || fail_setup "PREPARE"
if [ "${VARIANT:-}" = failover ]; then
  for _ in $(seq 20); do insert_random_rows "$PUBLISHER_PORT" padding 1500; wait_for_subscriber 20 || fail_setup "padding"; sleep 1; done
  stop_applier; wait_for_replay "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
  run_pg_ctl subscriber -m fast stop; promote_standby "$SUBSCRIBER_STANDBY_PORT"
else
  stop_applier; stop_relay relay1
  run_pg_ctl subscriber -m immediate restart || fail_setup "crash the subscriber"
  is_control || run_pg_ctl subscriber -m fast restart || fail_setup "restart the subscriber"
fi
is_prepared() { has_result "${ports##* }" "SELECT gid FROM pg_prepared_xacts" payment; }
is_prepared || fail_setup "the subscriber lacks GID payment"
start_applier; query_publisher "INSERT INTO t VALUES (2)"; sleep 8
is_prepared || record_fault "GID payment is in doubt, but no longer prepared: $(print_status 2>&1)"
exit_with_result
