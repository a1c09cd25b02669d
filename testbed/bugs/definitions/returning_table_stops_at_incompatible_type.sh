#!/bin/bash
# Promise: C1, D1: a table that enters the slice is copied automatically, and a column follows the publisher's type.
# Trigger: an operator's table leaves the publication, a column gets a type that does not preserve its values, and the table returns.
#   VARIANT=tree does that to a partition tree that the applier has created. CONTROL=1 converts the column after the return.
# Expected: the copy completes.
# Actual: the subscription stops at the former type.
# Cause: only the columns that the applier has created in a leaf are converted without their values (ListConversions in apply/ddl/conversion.go).
. "$(dirname "$0")/../known/lib.sh"
start_servers
if [ "${VARIANT:-}" = tree ]; then
  set_up_publisher "CREATE TABLE item (id int PRIMARY KEY, flag int) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF item DEFAULT"
else
  query_both "CREATE TABLE item (id int PRIMARY KEY, flag int)"
fi
set_up_publisher "INSERT INTO item VALUES (1, 5)" "CREATE TABLE other (id int)" "CREATE PUBLICATION p FOR TABLE item, other"
start_replication
statements=("ALTER TABLE item ALTER flag TYPE bool USING flag > 0" "ALTER PUBLICATION p ADD TABLE item")
! is_control || statements=("${statements[1]}" "${statements[0]}")
set_up_publisher "ALTER PUBLICATION p DROP TABLE item" "${statements[0]}"
require_subscriber
set_up_publisher "${statements[1]}"
expect_no_stop
exit_with_result
