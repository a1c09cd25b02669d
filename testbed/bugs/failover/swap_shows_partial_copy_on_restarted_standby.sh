#!/usr/bin/env bash
# Promise: P2: every reader's snapshot is a prefix of whole transactions, and a copy becomes visible in one transaction.
# Trigger: the subscriber has a streaming standby without a slot (wal_keep_size), which is down while a table is copied. While it catches up,
#   a REPEATABLE READ transaction begins on it, and later reads the table. A delay of the replay makes that moment reproducible.
#   CONTROL=1 keeps the standby running. VARIANT=default_settings omits wal_keep_size.
# Effect: the reader silently sees a part of the rows that one transaction of the publisher inserted.
# Cause: the swap (internal/apply/store/functions/swap.sql) found no walsender, physical slot or archive.
. "$(dirname "$0")/../lib.sh"
STANDBY_PORT=$((BASE_PORT + 10)) ROW_COUNT=300000
if [ "${VARIANT:-}" = default_settings ]; then start_servers; else start_servers wal_keep_size=1GB; fi
query_both "CREATE TABLE other (id int PRIMARY KEY)" "CREATE TABLE t (id int PRIMARY KEY, note text)" "CREATE TABLE barrier ()"
query_publisher "INSERT INTO t SELECT i, repeat('n', 200) FROM generate_series(1, $ROW_COUNT) i" "CREATE PUBLICATION p FOR TABLE other"
SUBSCRIPTION_KEYS='max_copy_rate = "8MiB"' start_replication
runuser -u postgres -- "$PG_BIN/pg_basebackup" -D standby -h 127.0.0.1 -p "$SUBSCRIBER_PORT" -c fast -R -N || fail_setup pg_basebackup
echo "port=$STANDBY_PORT" >>standby/postgresql.conf
DATA_DIRECTORIES+=(standby); run_pg_ctl standby start || fail_setup "start the standby"
run_sql "$STANDBY_PORT" "ALTER SYSTEM SET recovery_min_apply_delay = '1h'"
if is_control; then run_pg_ctl standby restart; else run_pg_ctl standby stop; fi
# A transaction in doubt prevents pruning, so the reader has no recovery conflict.
query_publisher BEGIN "INSERT INTO other VALUES (1)" "PREPARE TRANSACTION 'payment'" "ALTER PUBLICATION p ADD TABLE t"
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT sum(row_count) > 0 FROM pgfanout.copy_ranges" t || fail_setup "no range is staged"
query_subscriber "TRUNCATE barrier"
wait_for_subscriber 40 || fail_setup "copy of table t"
end_lsn=$(query_subscriber "SELECT pg_current_wal_lsn()")
is_control || run_pg_ctl standby start || fail_setup "restart the standby"
coproc READER { run_sql "$STANDBY_PORT"; }
query_reader() { echo "$1" >&"${READER[1]}"; read -r -t 20 -u "${READER[0]}" row_count || fail_setup "query $1"; }
query_reader "BEGIN; SELECT count(*) FROM barrier;"
run_sql "$STANDBY_PORT" "ALTER SYSTEM RESET recovery_min_apply_delay" "SELECT pg_reload_conf()" >/dev/null
wait_until 25 has_result "$STANDBY_PORT" "SELECT count(*) FROM pg_locks WHERE NOT granted" 1 || fail_setup "the replay has not reached the TRUNCATE"
query_reader "SELECT pg_wal_replay_pause();"
query_reader "COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_wal_replay_resume();"
wait_until 25 has_result "$STANDBY_PORT" "SELECT pg_last_wal_replay_lsn() >= '$end_lsn'" t || fail_setup "replay of LSN $end_lsn"
query_reader "SELECT count(*) FROM t;"
echo '\q' >&"${READER[1]}"
[ "$row_count" = 0 ] || [ "$row_count" = "$ROW_COUNT" ] || record_fault "the standby's reader sees $row_count rows, expected 0 or $ROW_COUNT"
exit_with_result
