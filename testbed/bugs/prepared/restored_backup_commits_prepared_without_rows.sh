#!/usr/bin/env bash
# Promise: P1, P3, I1: a subscriber that is restored from a base backup receives the missing commits with all their rows.
# Trigger: during the pg_basebackup of a PostgreSQL 17 or 18 subscriber, a transaction is prepared and a checkpoint runs. While it is in doubt,
#   the backup is started in the subscriber's place, a client reads the table, and the server restarts through standby mode, as under a cluster
#   manager, before the applier starts. CONTROL=1 prepares after the backup. VARIANT=crash replaces that restart with a crash.
# Expected: the subscriber has the row, or the slot is explicitly lost and resync delivers it.
# Actual: the transaction commits without it, and wait exits with 0.
# Cause: the recovery from the backup loses the transaction, and the next start restores it from its state file. The first start keeps the
#   timeline, so isRecordedHistorySQL in internal/apply/store/crash.go takes the checkpoint of the original server as a proof.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
# A backup sends tablespaces first, so this one delays pg_twophase.
install -d -o postgres tablespace
query_subscriber "CREATE TABLESPACE other LOCATION '$WORK_DIRECTORY/tablespace'" "CREATE TABLE padding TABLESPACE other AS SELECT repeat('x', 1000) FROM generate_series(1, 50000)"
print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
runuser -u postgres -- "$PG_BIN/pg_basebackup" -D restored -T "$WORK_DIRECTORY/tablespace=$WORK_DIRECTORY/restored_tablespace" -h 127.0.0.1 -p "$SUBSCRIBER_PORT" -c fast -N -r 8M &
backup_pid=$!
wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT backup_streamed > 0 FROM pg_stat_progress_basebackup" t || fail_setup "start of pg_basebackup"
sender_pid=$(query_subscriber "SELECT pid FROM pg_stat_progress_basebackup")
if is_control; then wait "$backup_pid"; else kill -STOP "$sender_pid"; fi
query_subscriber "SELECT pg_current_xact_id()" >/dev/null # only an XID above the next_xid of the backup is lost
query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'"
wait_for_subscriber 20; query_subscriber CHECKPOINT
is_control || kill -CONT "$sender_pid"
wait "$backup_pid" || fail_setup pg_basebackup
stop_applier; run_pg_ctl subscriber -m fast stop
DATA_DIRECTORIES+=(restored); run_pg_ctl restored start || fail_setup "start the backup"
is_control || grep -m 1 "could not recover two-phase state" restored.log || fail_setup "the recovery has lost no transaction"
query_subscriber "TABLE t" CHECKPOINT >/dev/null
if [ "${VARIANT:-}" = crash ]; then
  run_pg_ctl restored -m immediate restart || fail_setup "crash the restored server"
else
  touch restored/standby.signal; run_pg_ctl restored -m fast restart; promote_standby "$SUBSCRIBER_PORT"
fi
start_applier
query_publisher "COMMIT PREPARED 'payment'" "INSERT INTO t VALUES (2)"
wait_for_subscriber 30; echo "wait: exit code $?; $(print_status)"
if has_state lost; then "$PGFANOUT" resync s; start_applier; wait_for_subscriber 30; fi
[ "$(count_rows "$SUBSCRIBER_PORT")" = 2 ] || record_fault "the subscriber lacks the committed row"
exit_with_result
