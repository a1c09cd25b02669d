#!/usr/bin/env bash
# Promise: P3, R7, R9, I1: a prepared transaction survives a failover of the subscriber to a standby that has all its WAL.
# Trigger: a PostgreSQL 17 or 18 subscriber fails over. While a transaction is in doubt, the former primary rejoins by CHECKPOINT and pg_rewind, as
#   under Patroni, and a switchover makes it the primary again. No timing is involved. CONTROL=1 rebuilds it with pg_basebackup.
# Expected: the applier prepares the transaction again, from the PREPARE that the relay retains, and commits it.
# Actual: later commits apply without it while status shows streaming and prepared_count 1, and wait exits with 0. Its COMMIT PREPARED is then a
#   permanent conflict, "committed or rolled back manually".
# Cause: that of subscriber_crash_in_checkpoint_loses_prepared.sh (internal/apply/order/record.go:78). pg_rewind copies a state file whose XID is
#   above that of the checkpoint at which recovery starts, and PostgreSQL 17.10 and 18.6 then ignore the PREPARE record.
. "$(dirname "$0")/../lib.sh"
start_servers wal_log_hints=on wal_keep_size=256MB
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
create_standby subscriber_standby "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT $SUBSCRIBER_STANDBY_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
wait_for_replay "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
run_pg_ctl subscriber -m immediate stop; promote_standby "$SUBSCRIBER_STANDBY_PORT"
query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'"
wait_for_subscriber 30 || fail_setup "PREPARE"
run_sql "$SUBSCRIBER_STANDBY_PORT" CHECKPOINT
if is_control; then
  rm -r subscriber; create_standby subscriber "$SUBSCRIBER_PORT" "$SUBSCRIBER_STANDBY_PORT"
else
  runuser -u postgres -- "$PG_BIN/pg_rewind" -D subscriber -R -N --source-server "$(format_dsn "$SUBSCRIBER_STANDBY_PORT")" >rewind.log 2>&1 || fail_setup "pg_rewind"
  echo "port=$SUBSCRIBER_PORT" >>subscriber/postgresql.conf
  run_pg_ctl subscriber start || fail_setup "start the rewound server"
fi
wait_for_replay "$SUBSCRIBER_PORT" "$SUBSCRIBER_STANDBY_PORT"
wait_until 20 has_result "$SUBSCRIBER_STANDBY_PORT" "SELECT state FROM pg_stat_replication" streaming || fail_setup "streaming standby"
run_pg_ctl subscriber_standby -m fast stop; promote_standby "$SUBSCRIBER_PORT"
grep -m 1 "could not recover two-phase state" subscriber.log
query_publisher "INSERT INTO t VALUES (2)"
if wait_for_subscriber 20 && ! has_result "$SUBSCRIBER_PORT" "SELECT gid FROM pg_prepared_xacts" payment; then
  record_fault "wait exited with 0, but GID payment is not prepared: $(print_status)"
fi
query_publisher "COMMIT PREPARED 'payment'"
wait_for_subscriber 15 || record_fault "wait failed: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 2 || record_fault "the subscriber lacks the row of the committed transaction"
exit_with_result
