#!/usr/bin/env bash
# Promise: K8 (`skip` discards only the transaction at error_lsn), P1, R10.
# Trigger: a transaction is skipped while the applier is stopped, and an asynchronous failover erases it. Another transaction commits at
#   the same LSN of the new timeline; pg_switch_wal produces that coincidence here. The control omits `skip`.
# Expected: the new transaction arrives, or the subscription stops.
# Actual: it is discarded; the state is `streaming`, and `wait` exits with 0.
# Cause: internal/apply/store/operator.go:55 records only the LSN, and internal/apply/order/sequencer.go:145 compares nothing else.
. "$(dirname "$0")/../lib.sh"
start_servers autovacuum=off wal_keep_size=256MB
query_both "CREATE TABLE t (id int PRIMARY KEY)"; set_up_publisher "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
PUBLISHER_DSN=$(format_hosts_dsn "$PUBLISHER_PORT" "$STANDBY_PORT")
start_replication
set_up_publisher "INSERT INTO t VALUES (1)"; wait_for_subscriber 30 || fail_setup "row 1"
flush_and_wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"; run_pg_ctl standby stop
# insert_in_new_segment ID gives transactions of equal size the same offset in a WAL segment.
insert_in_new_segment() { set_up_publisher "BEGIN; INSERT INTO t VALUES ($1); SELECT pg_switch_wal(); COMMIT"; }
set_up_subscriber "INSERT INTO t VALUES (2)"; insert_in_new_segment 2
wait_until 30 has_state conflict || fail_setup "conflict at row 2"
error_lsn=$(get_status_field error_lsn)
stop_applier
is_control || run_command skip s --lsn "$error_lsn" || fail_setup skip
set_up_subscriber "DELETE FROM t WHERE id = 2"
run_pg_ctl publisher -m immediate stop; run_pg_ctl standby start; promote_standby "$STANDBY_PORT"; PUBLISHER_PORT=$STANDBY_PORT
insert_in_new_segment 3; set_up_publisher "INSERT INTO t VALUES (4)"
has_new_timeline() { [ "$("$PGFANOUT" status --json | jq -r '.relays[0].timeline')" = 2 ]; }
wait_until 30 has_new_timeline || fail_setup "the relay does not follow timeline 2"
start_applier
exit_if_stop_persists
expect_equal_rows "SELECT id FROM t ORDER BY id"
exit_with_result
