#!/usr/bin/env bash
# Promise: P2: every reader's snapshot is a prefix of whole transactions, and a copy becomes visible in one transaction.
# Trigger: the subscriber has a hot standby that replays archived WAL, and so has no walsender. A table enters the publication. During its
#   copy a REPEATABLE READ transaction begins on the standby, and it reads the table after the copy. CONTROL=1 lets the standby stream.
# Effect: the reader silently sees a part of the rows that one transaction of the publisher inserted.
. "$(dirname "$0")/../lib.sh"
STANDBY_PORT=$((BASE_PORT + 10)) ROW_COUNT=300000
install -d -o postgres archive
start_server publisher "$PUBLISHER_PORT"
start_server subscriber "$SUBSCRIBER_PORT" archive_mode=on "archive_command='cp %p $WORK_DIRECTORY/archive/new && mv $WORK_DIRECTORY/archive/new $WORK_DIRECTORY/archive/%f'"
query_both "CREATE TABLE other (id int PRIMARY KEY)" "CREATE TABLE t (id int PRIMARY KEY, note text)"
query_publisher "INSERT INTO t SELECT i, repeat('n', 200) FROM generate_series(1, $ROW_COUNT) i" "CREATE PUBLICATION p FOR TABLE other"
SUBSCRIPTION_KEYS='max_copy_rate = "8MiB"' start_replication
runuser -u postgres -- "$PG_BIN/pg_basebackup" -D standby -h 127.0.0.1 -p "$SUBSCRIBER_PORT" -c fast -N || fail_setup pg_basebackup
printf '%s\n' "port=$STANDBY_PORT" wal_retrieve_retry_interval=100ms "restore_command='cp $WORK_DIRECTORY/archive/%f %p 2>/dev/null'" >>standby/postgresql.conf
! is_control || echo "primary_conninfo='$(format_dsn "$SUBSCRIBER_PORT")'" >>standby/postgresql.conf
install -o postgres /dev/null standby/standby.signal
DATA_DIRECTORIES+=(standby); run_pg_ctl standby start || fail_setup "start the standby"
wait_for_archive_replay() {
  local lsn; lsn=$(query_subscriber "SELECT pg_logical_emit_message(true, 'test', '')"); query_subscriber "SELECT pg_switch_wal()" >/dev/null
  wait_until 25 has_result "$STANDBY_PORT" "SELECT pg_last_wal_replay_lsn() >= '$lsn'" t || fail_setup "replay of LSN $lsn"
}
# A transaction in doubt prevents pruning, so the reader has no recovery conflict.
query_publisher BEGIN "INSERT INTO other VALUES (1)" "PREPARE TRANSACTION 'payment'" "ALTER PUBLICATION p ADD TABLE t"
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT sum(row_count) > 0 FROM pgfanout.copy_ranges" t || fail_setup "no range is staged"
kill -STOP "$APPLIER_PID"; wait_for_archive_replay
coproc READER { run_sql "$STANDBY_PORT"; }
echo "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM other;" >&"${READER[1]}"; read -r -t 20 -u "${READER[0]}" _ || fail_setup "first query"
kill -CONT "$APPLIER_PID"
wait_for_subscriber 40 || fail_setup "copy of table t"
wait_for_archive_replay
echo "SELECT count(*) FROM t;" >&"${READER[1]}"; read -r -t 20 -u "${READER[0]}" row_count || fail_setup "second query"
echo '\q' >&"${READER[1]}"
[ "$row_count" = 0 ] || [ "$row_count" = "$ROW_COUNT" ] || record_fault "the standby's reader sees $row_count rows, expected 0 or $ROW_COUNT"
exit_with_result
