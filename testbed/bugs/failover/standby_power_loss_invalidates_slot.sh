#!/usr/bin/env bash
# Promise: R1, B1: lost unsynced writes and a synchronous failover lose no slot, unless a relay was stopped past max_slot_wal_keep_size.
# Trigger: the synchronous standby has received more than max_slot_wal_keep_size of WAL since its last restartpoint; the primary has had a checkpoint,
#   and the relay keeps up. All three lose power, one WAL segment after the relay's last checkpoint. The standby is promoted before the relay starts.
#   CONTROL=1 runs a restartpoint before that segment.
# Expected: replication continues, or `check` reports the settings.
# Actual: the checkpoint after the promotion invalidates the relay's physical slot and removes its WAL. Every subscription is lost.
# Cause: that of relay/publisher_crash_invalidates_slots_of_current_relays.sh, whose notes have this lead. The advance of
#   internal/relay/hosts/watcher.go:133 is durable on a standby only at a restartpoint, so a fix must cover the standbys' settings too.
. "$(dirname "$0")/../lib.sh"
start_server publisher "$PUBLISHER_PORT" max_slot_wal_keep_size=96MB; start_server subscriber "$SUBSCRIBER_PORT"
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
create_volume standby 600M; chmod 700 standby
runuser -u postgres -- "$PG_BIN/pg_basebackup" -D standby -h 127.0.0.1 -p "$PUBLISHER_PORT" -c fast -R -N || fail_setup "pg_basebackup"
printf '%s\n' "port=$STANDBY_PORT" "cluster_name='standby'" fsync=on >>standby/postgresql.conf
DATA_DIRECTORIES+=(standby); sync -f standby
run_pg_ctl standby start || fail_setup "start the standby"
query_publisher "ALTER SYSTEM SET synchronous_standby_names = 'standby'" "SELECT pg_reload_conf()" >/dev/null
print_config 1 | sed "s/host=127.0.0.1 port=$PUBLISHER_PORT/host=127.0.0.1,127.0.0.1 port=$PUBLISHER_PORT,$STANDBY_PORT/" >pgfanout.toml
"$PGFANOUT" check >check.log 2>&1; echo "pgfanout check: exit code $?"
if grep max_slot_wal_keep_size check.log; then exit_with_result; fi
start_relay relay1; start_applier
wait_for_subscriber 40 || fail_setup "initial copy"
for id in $(seq 9); do
  query_publisher "INSERT INTO t VALUES ($id)" "SELECT pg_switch_wal()" >/dev/null
  [ $((id % 3)) != 0 ] || wait_for_checkpoint relay1
done
wait_until 20 has_result "$STANDBY_PORT" "SELECT pg_last_wal_replay_lsn() - restart_lsn < 20e6 FROM pg_replication_slots" t || fail_setup "slot advance"
query_publisher CHECKPOINT; wait_for_checkpoint relay1
if is_control; then run_sql "$STANDBY_PORT" CHECKPOINT; fi
stop_relay relay1 KILL
query_publisher "INSERT INTO t VALUES (10)" "SELECT pg_switch_wal()" "INSERT INTO t VALUES (11)" >/dev/null
run_sql "$STANDBY_PORT" "SELECT slot_name, wal_status, pg_size_pretty(safe_wal_size) FROM pg_replication_slots"
postmaster_pid=$(head -1 standby/postmaster.pid)
discard_unsynced_writes standby; kill -QUIT "$postmaster_pid"; run_pg_ctl publisher -m immediate stop
remount_volume standby; rm -f standby/postmaster.pid
run_pg_ctl standby start || fail_setup "restart the standby"
run_sql "$STANDBY_PORT" "SELECT pg_promote()" CHECKPOINT >/dev/null || fail_setup "promotion"
start_relay relay1
wait_for_subscriber 30 || { grep -A1 invalidating standby.log; record_fault "wait failed: $(print_status)"; }
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 11 || record_fault "the subscriber lacks rows"
exit_with_result
