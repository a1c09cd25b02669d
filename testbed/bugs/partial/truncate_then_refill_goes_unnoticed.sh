#!/usr/bin/env bash
# Promise: D10 and I1. A table that is truncated on the subscriber makes the subscription blocked, and wait fails.
# Trigger: TRUNCATE of a replicated table on the subscriber, directly followed by an INSERT and ANALYZE. The applier keeps running.
# Expected: wait fails, as it does without those (the control), or the rows are copied again.
# Actual: the state stays streaming and wait exits with 0, with 1 of 1000 rows.
# Cause: check_table_files (internal/apply/store/functions/table_files.sql) cannot tell a new file with rows and statistics from a rewrite.
. "$(dirname "$0")/../known/lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"
set_up_publisher "INSERT INTO t SELECT generate_series(1, 1000)" "CREATE PUBLICATION p FOR TABLE t"
start_replication; require_subscriber; require_subscriber
if is_control; then set_up_subscriber "TRUNCATE t"; else set_up_subscriber "TRUNCATE t; INSERT INTO t VALUES (1); ANALYZE t"; fi
accept_explicit_stop
expect_equal_rows "SELECT count(*) FROM t"
exit_with_result
