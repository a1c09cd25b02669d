#!/usr/bin/env bash
# Promise: C1: a table that returns to the slice is copied automatically; a conversion that cannot run is omitted.
# Trigger: on a PostgreSQL 18 subscriber, a child was linked by INHERIT. Its parent leaves the publication, a NOT NULL column becomes bigint,
#   and both return. With VARIANT=created the applier has created the tables. CONTROL=1 converts the column inside the slice.
# Expected: the tables are copied.
# Actual: "cannot create not-null constraint" (SQLSTATE 55000), without repair SQL.
# Cause: ConvertMissedColumns (internal/apply/ddl/missedcolumns.go) clears IsConversion, so adaptToInheritance omits AlignNotNullNames.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE item (id int PRIMARY KEY, amount int NOT NULL)" "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (item)" \
  "INSERT INTO child VALUES (1, 1)" "CREATE PUBLICATION p FOR TABLE item"
[ "${VARIANT:-}" = created ] || query_subscriber "CREATE TABLE item (id int PRIMARY KEY, amount int NOT NULL)" \
  "CREATE TABLE child (id int PRIMARY KEY, amount int NOT NULL)" "ALTER TABLE child INHERIT item"
start_replication
is_control || query_publisher "ALTER PUBLICATION p DROP TABLE item"
query_publisher "ALTER TABLE item ALTER amount TYPE bigint" "ALTER PUBLICATION p SET TABLE item" || fail_setup "DDL"
wait_for_subscriber 15 || record_fault "the subscription is not current: $(print_status)"
exit_with_result
