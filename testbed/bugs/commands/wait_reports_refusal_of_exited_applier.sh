#!/usr/bin/env bash
# Promise: K1 (exit code 3 means a lost slot); "`wait` allows it 5 s to start after such a refusal" (CHANGELOG.md).
# Trigger: an applier with a wrong dbname exits with 3, and `wait` and the correct applier start at once. CONTROL=1 omits the wrong applier.
# Effect: `wait` exits with 3 immediately and advises `resync`, although the subscription continues.
# Cause: the last report of the refused applier, which stays current for 2 s, and for which mayResume (internal/cli/status/wait.go) is false.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE t (id int PRIMARY KEY)" "CREATE PUBLICATION p FOR TABLE t"
query_subscriber "CREATE DATABASE other"
start_replication
wait_until 30 has_result "$PUBLISHER_PORT" "SELECT state FROM pgfanout.slots" active || fail_setup "the slot is not active"
stop_applier
sed "/port=$SUBSCRIBER_PORT/s/dbname=postgres/dbname=other/" pgfanout.toml >wrong.toml
is_control || timeout 30 "$PGFANOUT" apply s -c wrong.toml >>applier.log 2>&1
{ sleep 1; exec "$PGFANOUT" apply s; } >>applier.log 2>&1 &
start_seconds=$SECONDS
if ! wait_for_subscriber 30 && [ $((SECONDS - start_seconds)) -lt 5 ]; then record_fault "$(cat wait.log)"; fi
wait_until 30 wait_for_subscriber 1 || fail_setup "the subscription does not continue"
exit_with_result
