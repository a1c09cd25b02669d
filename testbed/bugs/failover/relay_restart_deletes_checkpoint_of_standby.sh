#!/usr/bin/env bash
# Promise: R5, docs/runbook.md: a relay keeps a checkpoint for each listed standby, so an asynchronous failover loses only the subscribers that
#   received an erased transaction.
# Trigger: dsn lists a host that has been down for long, as a former primary is after any failover. The other standby loses power, and the relay is
#   restarted during that outage. The primary then fails, and that standby is promoted. Only unpublished rows are erased. CONTROL=1 omits the restart.
# Expected: the subscription continues.
# Actual: the relay has deleted the standby's checkpoint and returns to a far older one, whose WAL is removed. Every slot is lost.
# Cause: the standbys' replay positions are only in memory (internal/relay/hosts/monitor.go:156). After a restart every unreachable host has
#   position 0, for which selectFallbacks (internal/relay/datastore/fallback.go:29) keeps just the two oldest checkpoints; checkpoint.go:53 deletes the rest.
. "$(dirname "$0")/../lib.sh"
start_servers autovacuum=off
query_both "CREATE TABLE t (id int PRIMARY KEY)"
query_publisher "CREATE TABLE unpublished (value text)" "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
print_config 1 "$PUBLISHER_PORT $STANDBY_PORT $SECOND_STANDBY_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
has_checkpoint_at() { has_result "$PUBLISHER_PORT" "SELECT '$(get_relay_field relay1 checkpoint_lsn)'::pg_lsn >= '$1'" t; }
write_until_checkpoint() {
  insert_random_rows "$PUBLISHER_PORT" unpublished 1
  wait_until 25 has_checkpoint_at "$(query_publisher "SELECT pg_current_wal_lsn()")" || fail_setup "checkpoint of relay1"
}
for id in 1 2 3; do query_publisher "SELECT pg_switch_wal()" "INSERT INTO t VALUES ($id)" >/dev/null; write_until_checkpoint; done
wait_for_subscriber 30 || fail_setup "first rows"
for _ in 1 2; do sleep 1; query_publisher CHECKPOINT; wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"; run_sql "$STANDBY_PORT" CHECKPOINT; done
run_pg_ctl standby -m immediate stop
write_until_checkpoint; write_until_checkpoint
echo "checkpoints before the restart:" $(ls relay1/fallback)
if ! is_control; then stop_relay relay1; start_relay relay1; wait_for_relay relay1; fi
write_until_checkpoint; write_until_checkpoint
echo "checkpoints after the restart: " $(ls relay1/fallback)
run_pg_ctl publisher -m immediate stop
run_pg_ctl standby start || fail_setup "start the standby"
promote_standby "$STANDBY_PORT"
run_sql "$STANDBY_PORT" "INSERT INTO t VALUES (4)"
wait_for_subscriber 30 || record_fault "wait failed: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 4 || record_fault "expected 4 rows, actual $(count_rows "$SUBSCRIBER_PORT")"
exit_with_result
