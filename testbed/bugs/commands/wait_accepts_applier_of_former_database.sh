#!/usr/bin/env bash
# Promise: R8 (a second applier fences the first, which exits 4), R9, K4, I1.
# Trigger: the subscriber moves to a promoted copy, and a second applier starts with the new dsn. The first applier and its database
#   keep running, as on a machine whose file has a local dsn (docs/quick-start.md). The new database then stops at a conflict.
# Expected: `wait` fails, as when the first applier was stopped (the control).
# Actual: both appliers stream from one slot. `wait` exits with 0 for commits that the configured subscriber lacks, and
#   `status` alternates between `conflict` and `streaming`.
# Cause: appliers fence each other only within one database (internal/apply/store/fence.go). internal/relay/subscription.go:84 admits
#   every session of the slot's generation, without an epoch or the identity of its database.
# VARIANT=immediate does not await the exit of the first applier, which learns of the second only at its next request.
# Two variants hold that race open. In VARIANT=unclaimed, a row lock keeps the second applier from storing its epoch.
#   In VARIANT=unadmitted, it reaches no relay, and `machine` is not the host name.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE orders"
start_replication
create_base_backup "$SUBSCRIBER_PORT" successor "$BUILTIN_PORT" -R
run_pg_ctl successor start && run_pg_ctl successor promote || fail_setup "promote the copy"
former_applier_pid=$APPLIER_PID
has_former_applier_exited() { ! kill -0 "$former_applier_pid" 2>/dev/null; }
! is_control || stop_applier
SUBSCRIBER_PORT=$BUILTIN_PORT
case ${VARIANT:-} in
  unclaimed)
    query_subscriber BEGIN "SELECT FROM pgfanout.subscriptions FOR UPDATE" "PREPARE TRANSACTION 'row_lock'" || fail_setup "row lock"
    write_config; start_applier ;;
  unadmitted)
    former_epoch=$(query_subscriber "SELECT epoch FROM pgfanout.subscriptions")
    SUBSCRIPTION_KEYS='machine = "successor.invalid"' write_config
    sed "s/:$RELAY_PORT/:$((BASE_PORT + 9))/" pgfanout.toml >successor.toml
    "$PGFANOUT" apply s --config successor.toml >>applier.log 2>&1 &
    wait_until 60 has_result "$SUBSCRIBER_PORT" "SELECT epoch > $former_epoch FROM pgfanout.subscriptions" t || fail_setup "epoch of the second applier" ;;
  *)
    write_config; start_applier
    wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) > 1 FROM pg_stat_activity WHERE application_name LIKE 'pgfanout%'" t ;;
esac
[ -n "${VARIANT:-}" ] || wait_until 30 has_former_applier_exited || record_fault "the first applier is still running"

query_subscriber "INSERT INTO orders VALUES (1)"; query_publisher "INSERT INTO orders VALUES (1)" "INSERT INTO orders VALUES (2)"
if run_command wait --timeout 25s; then expect_equal_rows "SELECT id FROM orders ORDER BY id"; fi
exit_with_result
