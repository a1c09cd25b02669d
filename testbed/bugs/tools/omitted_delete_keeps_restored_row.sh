#!/usr/bin/env bash
# Promise: P1, P4 (no change is skipped silently), K5, K7.
# Trigger: a missing row stops a DELETE. With the applier stopped, repair exits with 0, verify still reports the row as missing, and so the
#   operator inserts it, as the runbook's section Conflict advises.
# Expected: verify finds no difference after repair; the DELETE removes the row if it exists, as without repair (the control).
# Actual: the applier discards the DELETE, the row stays, and wait exits with 0.
# Cause: internal/apply/omissions.go:29 removes the DELETE from the stream instead of tolerating an absent row, and
#   internal/cli/verify/mismatch.go ignores pgfanout.omitted_deletes.
. "$(dirname "$0")/lib.sh"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY, note text)"
query_publisher "INSERT INTO orders VALUES (1, 'a'), (2, 'b')" "CREATE PUBLICATION p FOR TABLE orders"
start_replication
query_subscriber "DELETE FROM orders WHERE id = 1"
query_publisher "DELETE FROM orders WHERE id = 1"
wait_until 20 has_state conflict || fail_setup conflict
stop_applier
is_control || run_command repair s || fail_setup repair
run_command verify s --timeout 5s
query_subscriber "INSERT INTO orders VALUES (1, 'a') ON CONFLICT DO NOTHING"
start_applier
run_command wait --timeout 15s && compare_rows "SELECT id FROM orders ORDER BY id"
exit_with_result
