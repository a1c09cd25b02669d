#!/usr/bin/env bash
# Promise: R1, B1, F4: a crash or the loss of unsynced writes loses no slot, and `check` examines every listed setting.
# Trigger: as in durability/publisher_crash_invalidates_slots_of_current_relays.sh, but max_replication_slots is one for every relay, as
#   docs/configuration.md requires. The control has two spare slots.
# Expected: replication continues, or `check` fails for max_replication_slots.
# Actual: `check` only warns, and the relays show streaming. After the power loss every subscription is lost.
# Cause: PhysicalSlot.Save in internal/publisher/physical.go needs a spare slot, and its failure is only logged. publisher.Check requires only
#   max_replication_slots > 0.
. "$(dirname "$0")/../durability/lib.sh"
create_volume publisher 900M; create_volume relay1 100M; create_volume relay2 100M
start_server publisher "$PUBLISHER_PORT" fsync=on max_slot_wal_keep_size=256MB "max_replication_slots=$(is_control && echo 4 || echo 2)"
start_server subscriber "$SUBSCRIBER_PORT" fsync=on
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"; sync -f publisher
print_config 2 >pgfanout.toml
"$PGFANOUT" check >check.log 2>&1 || ! grep max_replication_slots check.log || exit_with_result
start_relay relay1; start_relay relay2; start_applier
wait_for_subscriber 40 || fail_setup "initial copy"
wait_for_relay relay1; wait_for_relay relay2
# Each iteration ends a WAL segment of 16 MiB. The relays are never more than five segments behind.
for id in $(seq 20); do
  query_publisher "INSERT INTO t VALUES ($id)" "SELECT pg_switch_wal()" >/dev/null
  [ $((id % 4)) != 0 ] || { wait_for_checkpoint relay1; wait_for_checkpoint relay2; }
done
wait_until 20 has_result "$PUBLISHER_PORT" "SELECT count(*) FROM pg_replication_slots WHERE pg_current_wal_lsn() - restart_lsn < 20e6" 2 || fail_setup "slot advance"
grep -m 1 "durable" relay1.log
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
