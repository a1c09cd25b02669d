#!/usr/bin/env bash
# Promise: P1, D4; journal/bugs/type-change-reaches-other-columns.md.
# Trigger: the applier adds a text column, which the operator converts to a replicated enum. The publisher renames a label of that enum.
#   CONTROL=1 omits the local conversion.
# Expected: the column keeps the publisher's text, or the subscription stops.
# Actual: its value changes from a to c, and the state is streaming. Release 0.3.0 does the same.
# Cause: ListTypeUsers (internal/apply/store/typeusers.go) omits each column of pgfanout.created_columns, whatever its present type.
. "$(dirname "$0")/../lib.sh"
start_servers
set_up_publisher "CREATE TYPE e AS ENUM ('a','b')" "CREATE TABLE t1 (id int PRIMARY KEY, v e)" "CREATE TABLE t2 (id int PRIMARY KEY)" "CREATE PUBLICATION p FOR TABLE t1,t2"
start_configured_replication 30
set_up_publisher "ALTER TABLE t2 ADD v text" "INSERT INTO t2 VALUES (1,'a')"; require_subscriber 30
is_control || set_up_subscriber "ALTER TABLE t2 ALTER v TYPE e USING v::e"
set_up_publisher "ALTER TYPE e RENAME VALUE 'a' TO 'c'"; exit_if_stopped 30; expect_equal_rows "TABLE t2"
exit_with_result
