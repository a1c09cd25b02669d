#!/usr/bin/env bash
# Promise: D1: dropped constraints follow.
# Trigger: Drop a domain's constraint, then add a column of that domain, and insert a formerly invalid value.
# Expected: the row arrives, as it does if the column is added first (the control).
# Actual: the subscriber keeps the constraint, and the row is a conflict.
# Cause: internal/apply/ddl/constraint.go:69 follows only the domains of published columns, and a domain that enters the slice is not compared.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE DOMAIN amount AS int CONSTRAINT positive CHECK (VALUE > 0)" "CREATE TABLE t (id int PRIMARY KEY)"; set_up_publisher "CREATE PUBLICATION p FOR TABLE t"
start_replication
drop_sql="ALTER DOMAIN amount DROP CONSTRAINT positive" add_sql="ALTER TABLE t ADD amount amount"
if is_control; then set_up_publisher "$add_sql" "$drop_sql"; else set_up_publisher "$drop_sql" "$add_sql"; fi
set_up_publisher "INSERT INTO t VALUES (1, 0)"
expect_no_stop
exit_with_result
