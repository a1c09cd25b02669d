#!/bin/bash
# Promise: a renamed column is followed (docs/schema-changes.md).
# Trigger: an inheritance child gets a column list that omits a column which it has published. The parent then renames that column.
# CONTROL=1 has the list from the start.
# Actual: blocked with "run DETACH PARTITION or NO INHERIT as on the publisher", although the publisher's child still inherits.
# Cause: HasColumnRecord in listAffectedTables (apply/alter/hierarchy.go) is also true for a column that has left the column list.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE city (id int PRIMARY KEY, name text); CREATE TABLE capital (PRIMARY KEY (id)) INHERITS (city)"
query_publisher "INSERT INTO city VALUES (1, 'a'); INSERT INTO capital VALUES (2, 'b')" "CREATE PUBLICATION p FOR TABLE city"
narrowing_sql="ALTER PUBLICATION p SET TABLE ONLY city, capital (id)"
! is_control || query_publisher "$narrowing_sql"
start_replication
query_publisher "$narrowing_sql"
wait_for_subscriber 20 || fail_setup "column list"
query_publisher "ALTER TABLE city RENAME name TO title" "INSERT INTO city VALUES (3, 'c')"
wait_for_subscriber 15 || record_fault "stopped: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT array_agg(id ORDER BY id), max(title) FROM city" "{1,2,3}|c" 2>/dev/null || record_fault "city differs from the publisher's"
exit_with_result
