#!/usr/bin/env bash
# Promise: K10: drop refuses transactions in doubt without --force.
# Trigger: The subscriber has a prepared transaction. Stop its applier, remove the subscription from the file, restart the relay, and run drop.
#   CONTROL=1 omits the restart.
# Expected: drop exits with 1.
# Actual: it exits with 0 after a general warning, and the transaction keeps its locks and never gets its verdict.
# Cause: dropSubscription in internal/cli/drop.go takes PreparedCount = 0 as proof, although a restarted relay has no report of the applier.
. "$(dirname "$0")/lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY)"
set_up_publisher "CREATE PUBLICATION p FOR TABLE item"
start_replication
set_up_publisher "BEGIN; INSERT INTO item VALUES (1); PREPARE TRANSACTION 'payment'"
wait_for_subscriber 20 || fail_setup "PREPARE"
sleep 2
stop_applier
sed -i '/\[\[subscription\]\]/,$d' pgfanout.toml
is_control || { stop_relay; start_relay; }
sleep 3
if run_command drop s; then
  has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_prepared_xacts" 0 || record_fault "drop exited with 0 without --force, and payment remains prepared on the subscriber"
fi
exit_with_result
