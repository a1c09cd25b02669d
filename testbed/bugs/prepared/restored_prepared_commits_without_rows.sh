#!/usr/bin/env bash
# Promise: P1, P3, I1, R9, B1: a prepared transaction survives restarts of the subscriber, and its commit delivers its rows.
# Trigger: a PostgreSQL 17 or 18 subscriber crashes near the end of a checkpoint while a transaction is in doubt. A client reads the table, and the
#   server is restarted once more before the verdict. CONTROL=1 crashes it after the checkpoint.
#   VARIANT=stopped_applier runs no applier between the two restarts.
# Expected: the subscriber has the row, or the subscription stops.
# Actual: the row is lost silently. The state is streaming, and wait exits with 0.
# Cause: as in subscriber_crash_in_checkpoint_loses_prepared.sh, PostgreSQL loses the transaction, and internal/apply/order/record.go:78 does not
#   notice. The reader marks its rows as aborted. The second restart restores the transaction from the remaining state file, with its locks and GID,
#   and the applier commits that. A fix that prepares it again must also expect this second transaction with the same GID.
. "$(dirname "$0")/../lib.sh"
start_server publisher "$PUBLISHER_PORT"; start_server subscriber "$SUBSCRIBER_PORT" fsync=on
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
start_replication
query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'"
wait_for_subscriber 20 || fail_setup "PREPARE"
[ "${VARIANT:-}" != stopped_applier ] || stop_applier
crash_in_checkpoint subscriber "$SUBSCRIBER_PORT"
query_publisher "INSERT INTO t VALUES (2)"
[ "${VARIANT:-}" = stopped_applier ] || wait_for_subscriber 10
query_subscriber "TABLE t" >/dev/null
run_pg_ctl subscriber -m fast restart || fail_setup "restart the subscriber"
[ "${VARIANT:-}" != stopped_applier ] || start_applier
query_publisher "COMMIT PREPARED 'payment'"
wait_for_subscriber 10 # a batch directly after the verdict would check its marker, and might stop
query_publisher "INSERT INTO t VALUES (3)"
wait_for_subscriber 20; exit_code=$?
echo "wait: exit code $exit_code; $(print_status)"
[ "$exit_code" != 0 ] || has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 3 || record_fault "wait exited with 0, but the subscriber lacks the committed row"
exit_with_result
