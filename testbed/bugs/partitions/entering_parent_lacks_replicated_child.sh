#!/usr/bin/env bash
# Promise: D7 (inheritance follows), I1.
# Trigger: an inheritance child enters the publication, and later its parent. The applier creates both. CONTROL=1 adds the parent first.
# Expected: a query of the subscriber's parent returns the child's row, or `wait` fails.
# Actual: the tables stay independent. `wait` and `verify` succeed; `verify --schema` prints the missing INHERIT.
# Cause: only the change of a child has its links (internal/publication/inheritance.go), and the entry of a parent does not change its children.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE marker (id int PRIMARY KEY)"
query_publisher "CREATE TABLE parent (id int PRIMARY KEY)" "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent)" "INSERT INTO child VALUES (1)" "CREATE PUBLICATION p FOR TABLE marker"
start_replication
tables=(child parent); ! is_control || tables=(parent child)
for table in "${tables[@]}"; do
  query_publisher "ALTER PUBLICATION p ADD TABLE ONLY $table"
  exit_if_stopped
done
expect_equal_rows "SELECT count(*) FROM parent"
exit_with_result
