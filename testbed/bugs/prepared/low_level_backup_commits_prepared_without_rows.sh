#!/usr/bin/env bash
# Promise: P1, P3, I1: a subscriber that is restored from a base backup receives the missing commits with all their rows.
# Trigger: after pg_backup_start on a PostgreSQL 17 or 18 subscriber, a transaction is prepared, a checkpoint runs and the files are copied. While the
#   transaction is in doubt, the backup is started, a client reads the table, and the server crashes before the applier starts. VARIANT=standby_mode
#   restarts it through standby mode instead. With VARIANT=ordinary_role the applier cannot read files. CONTROL=1 prepares before the backup.
# Expected: the subscriber has the row, or the slot is explicitly lost and resync delivers it.
# Actual: the transaction commits without it, and wait exits with 0.
# Cause: pg_stat_progress_basebackup does not show such a backup, so RecordCheckpoint in internal/apply/store/crash.go records a checkpoint
#   that is later than the one from which the backup recovers.
. "$(dirname "$0")/../lib.sh"
start_servers wal_keep_size=128MB
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
use_ordinary_role; [ "${VARIANT:-}" = ordinary_role ] || grant_file_access
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
prepare_payment() {
  query_subscriber "SELECT pg_current_xact_id()" >/dev/null # only an XID above the next_xid of the backup is lost
  query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'"
  wait_for_subscriber 20; query_subscriber CHECKPOINT
  wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT transaction::text::int8 < next_xid FROM pg_prepared_xacts, pgfanout.checkpoints" t || fail_setup "recorded checkpoint"
}
! is_control || prepare_payment
coproc BACKUP { query_subscriber; }
echo "SELECT pg_backup_start('backup', true);" >&"${BACKUP[1]}"; read -r -t 60 _ <&"${BACKUP[0]}" || fail_setup pg_backup_start
is_control || prepare_payment
cp -a subscriber restored; rm restored/postmaster.pid
echo "SELECT encode(convert_to(labelfile, 'UTF8'), 'hex') FROM pg_backup_stop(false);" >&"${BACKUP[1]}"; read -r -t 60 label <&"${BACKUP[0]}" || fail_setup pg_backup_stop
python3 -c 'import sys; sys.stdout.buffer.write(bytes.fromhex(sys.argv[1]))' "$label" >restored/backup_label; chown postgres restored/backup_label
stop_applier; run_pg_ctl subscriber -m immediate stop
cp -a subscriber/pg_wal/0* restored/pg_wal/
DATA_DIRECTORIES+=(restored); run_pg_ctl restored start || fail_setup "start the backup"
is_control || grep -m 1 "could not recover two-phase state" restored.log || fail_setup "the recovery has lost no transaction"
query_subscriber "TABLE t" CHECKPOINT >/dev/null
if [ "${VARIANT:-}" = standby_mode ]; then
  touch restored/standby.signal; run_pg_ctl restored -m fast restart; promote_standby "$SUBSCRIBER_PORT"
else
  run_pg_ctl restored -m immediate restart || fail_setup "crash the restored server"
fi
start_applier
query_publisher "COMMIT PREPARED 'payment'" "INSERT INTO t VALUES (2)"
wait_for_subscriber 30; echo "wait: exit code $?; $(print_status)"
if has_state lost; then "$PGFANOUT" resync s; start_applier; wait_for_subscriber 30; fi
[ "$(count_rows "$SUBSCRIBER_PORT")" = 2 ] || record_fault "the subscriber lacks the committed row"
exit_with_result
