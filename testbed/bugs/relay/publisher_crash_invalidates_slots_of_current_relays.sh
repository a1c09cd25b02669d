#!/usr/bin/env bash
# Promise: R1, B1, B3: a crash or the loss of unsynced writes loses no slot, unless a relay was stopped past max_slot_wal_keep_size.
# Trigger: the publisher writes more than max_slot_wal_keep_size of WAL since its last checkpoint began, which a larger max_wal_size permits and
#   `check` accepts. Both relays run and keep up. Then the publisher and the relays lose power, one WAL segment after the relays' last checkpoint.
#   The control runs CHECKPOINT on the publisher before that segment.
# Expected: replication continues, or `check` reports the settings.
# Actual: the end-of-recovery checkpoint invalidates the physical slots of both relays and removes their WAL. Every subscription is lost.
# Cause: internal/relay/hosts/watcher.go:133 advances the slot with pg_replication_slot_advance, which PostgreSQL writes to disk only at a checkpoint,
#   so a crash returns restart_lsn to that checkpoint. publisher.Check does not compare max_slot_wal_keep_size with max_wal_size.
. "$(dirname "$0")/../lib.sh"
create_volume publisher 900M; create_volume relay1 100M; create_volume relay2 100M
start_server publisher "$PUBLISHER_PORT" fsync=on max_slot_wal_keep_size=256MB
start_server subscriber "$SUBSCRIBER_PORT" fsync=on
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"; sync -f publisher
print_config 2 >pgfanout.toml
"$PGFANOUT" check >check.log 2>&1; echo "pgfanout check: exit code $?"
if grep max_slot_wal_keep_size check.log; then exit_with_result; fi
start_relay relay1; start_relay relay2; start_applier
wait_for_subscriber 40 || fail_setup "initial copy"
wait_for_relay relay1; wait_for_relay relay2
# Each iteration ends a WAL segment of 16 MiB. The relays are never more than five segments behind.
for id in $(seq 20); do
  query_publisher "INSERT INTO t VALUES ($id)" "SELECT pg_switch_wal()" >/dev/null
  [ $((id % 4)) != 0 ] || { wait_for_checkpoint relay1; wait_for_checkpoint relay2; }
done
wait_until 20 has_result "$PUBLISHER_PORT" "SELECT count(*) FROM pg_replication_slots WHERE pg_current_wal_lsn() - restart_lsn < 20e6" 2 || fail_setup "slot advance"
if is_control; then query_publisher CHECKPOINT; fi
# The pause only keeps the relays from a further checkpoint in the moment before the power loss.
kill -STOP "${RELAY_PIDS[@]}"
query_publisher "INSERT INTO t VALUES (21)" "SELECT pg_switch_wal()" "INSERT INTO t VALUES (22)" >/dev/null
query_publisher "SELECT slot_name, wal_status, pg_size_pretty(safe_wal_size) FROM pg_replication_slots"
postmaster_pid=$(head -1 publisher/postmaster.pid)
for name in "${VOLUMES[@]}"; do discard_unsynced_writes "$name"; done
kill -QUIT "$postmaster_pid"; stop_relay relay1 KILL; stop_relay relay2 KILL
for name in "${VOLUMES[@]}"; do remount_volume "$name"; done
rm -f publisher/postmaster.pid
run_pg_ctl publisher start || fail_setup "restart the publisher"
start_relay relay1; start_relay relay2
wait_for_subscriber 40 || { grep -A1 invalidating publisher.log; record_fault "wait failed: $(print_status)"; }
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 22 || record_fault "the subscriber lacks rows"
exit_with_result
