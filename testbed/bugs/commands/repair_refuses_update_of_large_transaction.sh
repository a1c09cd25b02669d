#!/usr/bin/env bash
# Promise: K7 and K13: repair corrects the missing row, and the conflict clears.
# Trigger: One UPDATE of 100,000 rows of 500 bytes stops at a missing row near its end. Run repair. CONTROL=1 removes the first row instead.
# Expected: repair exits with 0 and the subscription resumes, as with 0.3.0.
# Actual: each run exits with 1 and says "run the command again when the applier stops there", where the applier has already stopped.
# Cause: addTuple in internal/cli/verify/backlog.go keeps no UPDATE beyond maxRetainedValueSize, and repairRows in repair.go now skips such a row.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, price int, name text)"
set_up_publisher "INSERT INTO item SELECT id, 1, repeat('x', 500) FROM generate_series(1, 100000) id" "CREATE PUBLICATION p FOR TABLE item"
start_replication
missing_id=99999; is_control && missing_id=1
set_up_subscriber "DELETE FROM item WHERE id = $missing_id"
set_up_publisher "UPDATE item SET price = 2"
wait_until 40 has_state conflict || fail_setup "no conflict"
run_command repair s --limit 0 && grep -q " 1 differ" command.out || record_fault "repair did not correct exactly one row"
wait_for_subscriber 20 || record_fault "the conflict remains after repair: $(print_status)"
expect_equal_rows "SELECT count(*), md5(string_agg(item::text, '' ORDER BY id)) FROM item"
exit_with_result
