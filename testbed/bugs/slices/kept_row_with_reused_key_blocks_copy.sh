#!/usr/bin/env bash
# Promise: C1, T11 (only an error in row-by-row replay stops a subscription).
# Trigger: a table enters a publication with publish = 'insert, update'. Before its copy, a row is inserted, gets another key and is deleted, and a second
#   row takes its first key. CONTROL=1 lets the copy end first.
# Expected: both rows arrive, as in the control.
# Actual: the copy is blocked with "several rows have this replica identity" in a staging table, and asks for the correction of a row that the subscriber lacks.
# Cause: sendKeptRows in internal/relay/stream/keptrows.go replays each change of the kept row over the snapshot, which already has the later row.
. "$(dirname "$0")/lib.sh"
start_servers
query_both "CREATE TABLE audit (id int PRIMARY KEY)" "CREATE TABLE job (name text, state text, run int, PRIMARY KEY (name, state))"
set_up_publisher "CREATE PUBLICATION p FOR TABLE audit WITH (publish = 'insert, update')"
start_processes; require_subscriber
stop_applier
set_up_publisher "ALTER PUBLICATION p ADD TABLE job"
if is_control; then start_applier; require_subscriber; stop_applier; fi
set_up_publisher "INSERT INTO job VALUES ('export', 'queued', 1)" "UPDATE job SET state = 'done'" "DELETE FROM job" "INSERT INTO job VALUES ('export', 'queued', 2)"
start_applier
wait_for_subscriber 10 || record_fault "wait failed: $(print_status)"
check_subscriber_rows "SELECT run, state FROM job ORDER BY 1" "1|done 2|queued"
exit_with_result
