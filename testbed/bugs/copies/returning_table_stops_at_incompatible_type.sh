#!/bin/bash
# Promise: C1, D1: a table that enters the slice is copied automatically, and a column follows the publisher's type.
# Trigger: an operator's table leaves the publication, a column gets a type that does not preserve its values, and the table returns.
#   VARIANT=tree does that to a partition tree that the applier has created. VARIANT=leaf does it to a leaf below an unpublished parent.
#   VARIANT=length has a former type that can hold short values of the new one. CONTROL=1 converts the column after the return.
# Expected: the copy completes.
# Actual: the subscription stops at the former type.
# Cause: only the columns that the applier has created in a leaf are converted without their values (ListConversions in apply/ddl/conversion.go).
. "$(dirname "$0")/../lib.sh"
start_servers
tree_sql="CREATE TABLE item (id int PRIMARY KEY, flag int) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF item DEFAULT" listed_table=item
case "${VARIANT:-}" in
  tree) set_up_publisher "$tree_sql" ;;
  leaf) query_both "$tree_sql"; listed_table=leaf ;;
  length) query_both "CREATE TABLE item (id int PRIMARY KEY, flag varchar(5))" ;;
  *) query_both "CREATE TABLE item (id int PRIMARY KEY, flag int)" ;;
esac
set_up_publisher "INSERT INTO item VALUES (1, 5)" "CREATE TABLE other (id int)" "CREATE PUBLICATION p FOR TABLE $listed_table, other"
start_replication
statements=("ALTER TABLE item ALTER flag TYPE uuid USING md5(flag::text)::uuid" "ALTER PUBLICATION p ADD TABLE $listed_table")
! is_control || statements=("${statements[1]}" "${statements[0]}")
set_up_publisher "ALTER PUBLICATION p DROP TABLE $listed_table" "${statements[0]}"
require_subscriber
set_up_publisher "${statements[1]}"
expect_no_stop
exit_with_result
