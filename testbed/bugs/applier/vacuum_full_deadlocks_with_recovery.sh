#!/usr/bin/env bash
# Promise: P3, D11: a prepared transaction ends with the publisher's outcome, and another process's DDL never deadlocks with it.
# Trigger: under two-phase load, VACUUM FULL of the subscriber reaches pgfanout.markers while the applier starts a session, here for
#   `resync --table`. This is a race, so the script repeats it. CONTROL=1 runs a plain VACUUM. VARIANT=database vacuums all tables.
# Expected: the applier rolls back the prepared transactions, the VACUUM ends, and they are prepared again.
# Actual: the VACUUM waits for the prepared transactions and the applier for the VACUUM. status blames the applier's own backend.
# Cause: order.Recover (internal/apply/order/recovery.go) calls ListBlockingDDL once, and then accesses pgfanout.markers (ListCommitted,
#   ReplaceState) with nothing that watches that lock wait.
. "$(dirname "$0")/../lib.sh"
start_servers max_prepared_transactions=200
query_publisher "CREATE TABLE t (id bigserial PRIMARY KEY); CREATE TABLE events (id int); ALTER TABLE events REPLICA IDENTITY FULL" \
  "CREATE PUBLICATION p FOR TABLE t, events"
start_replication
printf '%s\n' "BEGIN;" "INSERT INTO t DEFAULT VALUES;" "INSERT INTO events VALUES (1);" "PREPARE TRANSACTION 'payment:client_id';" '\sleep 30 ms' \
  "COMMIT PREPARED 'payment:client_id';" "INSERT INTO t DEFAULT VALUES;" >load.sql
"$PG_BIN/pgbench" -n -f load.sql -c 6 -T 80 "$(format_dsn "$PUBLISHER_PORT")" >pgbench.log 2>&1 &
statement="VACUUM FULL pgfanout.positions, pgfanout.markers"
[ "${VARIANT:-}" != database ] || statement="VACUUM FULL"
! is_control || statement=${statement/ FULL/}
while [ "$SECONDS" -lt 38 ] && [ "$FAULT_COUNT" = 0 ]; do
  "$PGFANOUT" resync s --table events >>resync.log 2>&1 &
  query_subscriber "$statement" >>vacuum.log 2>&1 &
  wait_until "${VACUUM_TIMEOUT:-45}" has_exited $! || record_fault "$statement has not ended: $(print_status)"
  sleep 0.4
done
exit_with_result
