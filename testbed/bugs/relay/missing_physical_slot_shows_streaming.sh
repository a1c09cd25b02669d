#!/usr/bin/env bash
# Promise: R1 (a restart of the relay loses no slot below max_slot_wal_keep_size), I1.
# Trigger: the physical slot of the relay is dropped, as by Patroni, and other slots then use all of max_replication_slots. CONTROL=1 leaves one entry free.
# Effect: the relay retains no WAL, but is `streaming` and `status` exits with 0. After a short restart across two checkpoints, the subscription is lost.
# Cause: advanceSlot (internal/relay/hosts/watcher.go) leaves advanceErr nil if reserveSlot fails.
. "$(dirname "$0")/../lib.sh"
start_servers max_replication_slots=3
query_publisher "CREATE TABLE t (id serial PRIMARY KEY)" "CREATE PUBLICATION p FOR TABLE t"
start_replication
slot_count=3; ! is_control || slot_count=2
kill -STOP "$RELAY_PID"
query_publisher "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots" \
  "SELECT pg_create_physical_replication_slot('standby_' || i) FROM generate_series(1, $slot_count) i" >/dev/null || fail_setup "slots"
kill -CONT "$RELAY_PID"
has_reported_cause() { "$PGFANOUT" status 2>&1 | grep "replication slots are in use"; }
! wait_until 15 has_reported_cause || exit_with_result
kill "$RELAY_PID"; wait "$RELAY_PID"
for _ in 1 2; do query_publisher "INSERT INTO t DEFAULT VALUES" "SELECT pg_switch_wal()" CHECKPOINT >/dev/null; done
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
wait_for_subscriber 25 || record_fault "status named no problem before the restart: $(print_status)"
exit_with_result
