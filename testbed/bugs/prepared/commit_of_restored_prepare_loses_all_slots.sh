#!/usr/bin/env bash
# Promise: R1, R5, B6: a crash of the publisher and a failover to a standby with all its WAL lose no slot.
# Trigger: a PostgreSQL 17 or 18 publisher hides a prepared transaction after a crash in a checkpoint. It reappears at a failover, or with VARIANT=restart
#   at a restart, and commits. It has written only an unpublished table. CONTROL=1 crashes after the checkpoint.
# Expected: the subscription continues, at most with an automatic copy.
# Actual: every subscription is lost. The manual does not list this cause.
# Cause: rollBackLostPrepare in internal/decode/lostprepare.go marks the transaction as incomplete, and resolvePreparedTransaction then writes
#   a Gap entry, although it knows the transaction's tables.
. "$(dirname "$0")/../lib.sh"
start_servers wal_keep_size=256MB
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t" "CREATE TABLE unpublished (id int)"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
PUBLISHER_DSN=$(format_hosts_dsn "$PUBLISHER_PORT" "$STANDBY_PORT") SUBSCRIBER_DSN=$(format_dsn "$SUBSCRIBER_PORT") start_configured_replication 30
query_publisher "BEGIN; INSERT INTO unpublished VALUES (1); PREPARE TRANSACTION 'payment'"
crash_in_checkpoint publisher "$PUBLISHER_PORT"
query_publisher "INSERT INTO t VALUES (1)" CHECKPOINT # the background writer also logs the running transactions, every 15 s
wait_for_subscriber 30 || fail_setup "row 1"
if [ "${VARIANT:-}" = restart ]; then
  run_pg_ctl publisher -m fast restart || fail_setup "restart of the publisher"
else
  switch_to_standby publisher "$PUBLISHER_PORT"; PUBLISHER_PORT=$STANDBY_PORT
fi
query_publisher "COMMIT PREPARED 'payment'" "INSERT INTO t VALUES (2)" || fail_setup "COMMIT PREPARED"
wait_for_subscriber 30 || record_fault "wait failed: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 2 || record_fault "the subscriber lacks row 2"
exit_with_result
