#!/usr/bin/env bash
# Promise: P1, P3, R7, I1: a prepared transaction survives a subscriber's failover and crash, and its commit delivers its rows.
# Trigger: during the pg_basebackup for the standby of a PostgreSQL 17 or 18 subscriber, a transaction is prepared and a checkpoint runs. While it is
#   in doubt and the applier is stopped, the standby is promoted, a client reads the table, and the server crashes. CONTROL=1 prepares after the backup.
#   VARIANT=standby_mode replaces the crash with a clean restart through standby mode, as a cluster manager performs it.
# Expected: the subscriber has the row.
# Actual: the transaction commits without it, and wait exits with 0.
# Cause: the recovery from the backup loses the transaction, and the next start restores it from its state file. crashedXIDsSQL in
#   internal/apply/store/crash.go takes the checkpoint of the former primary as a proof that this server has never lost it.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
# A backup sends tablespaces first, so this one delays pg_twophase.
install -d -o postgres tablespace
query_subscriber "CREATE TABLESPACE other LOCATION '$WORK_DIRECTORY/tablespace'" "CREATE TABLE padding TABLESPACE other AS SELECT repeat('x', 1000) FROM generate_series(1, 50000)"
print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT $SUBSCRIBER_STANDBY_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
runuser -u postgres -- "$PG_BIN/pg_basebackup" -D standby -T "$WORK_DIRECTORY/tablespace=$WORK_DIRECTORY/standby_tablespace" -h 127.0.0.1 -p "$SUBSCRIBER_PORT" -c fast -R -N -r 8M &
backup_pid=$!
wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT backup_streamed > 0 FROM pg_stat_progress_basebackup" t || fail_setup "start of pg_basebackup"
! is_control || wait "$backup_pid"
query_subscriber "SELECT pg_current_xact_id()" >/dev/null # only an XID above the next_xid of the backup is lost
query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'"
wait_for_subscriber 20 && query_subscriber CHECKPOINT || fail_setup PREPARE
wait "$backup_pid" || fail_setup pg_basebackup
echo "port=$SUBSCRIBER_STANDBY_PORT" >>standby/postgresql.conf; DATA_DIRECTORIES+=(standby)
run_pg_ctl standby start || fail_setup "start the standby"
query_publisher "INSERT INTO t VALUES (2)"; wait_for_subscriber 20 || fail_setup "row 2"
stop_applier; wait_for_replay "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
is_control || grep -m 1 "could not recover two-phase state" standby.log || fail_setup "the standby has lost no transaction"
run_pg_ctl subscriber -m fast stop; promote_standby "$SUBSCRIBER_STANDBY_PORT"
run_sql "$SUBSCRIBER_STANDBY_PORT" "TABLE t" CHECKPOINT >/dev/null
if [ "${VARIANT:-}" = standby_mode ]; then
  touch standby/standby.signal; run_pg_ctl standby -m fast restart; promote_standby "$SUBSCRIBER_STANDBY_PORT"
else
  run_pg_ctl standby -m immediate restart || fail_setup "crash the new primary"
fi
start_applier
query_publisher "COMMIT PREPARED 'payment'" "INSERT INTO t VALUES (3)"
wait_for_subscriber 30; echo "wait: exit code $?; $(print_status)"
[ "$(count_rows "$SUBSCRIBER_STANDBY_PORT")" = 3 ] || record_fault "the subscriber lacks the committed row"
exit_with_result
