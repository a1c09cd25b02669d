#!/usr/bin/env bash
# Promise: D1, D2 (a dropped column becomes NAME_dropped_N once its name is reused), D4 (the repair SQL resumes a stop).
# Trigger: a child inherits a column from two parents. The publisher drops it from both, and later adds a column of that name to one.
#   VARIANT=rename and VARIANT=type rename or convert it in both parents, between NO INHERIT and INHERIT in one transaction, as PostgreSQL requires.
#   CONTROL=1 gives the child one parent.
# Effect: the subscription is blocked with SQLSTATE 42P16, and its repair SQL fails in the same way or does not resume it.
# Cause: PostgreSQL refuses to rename or convert a column that a child also inherits from another parent. adaptToInheritance in
#   internal/apply/alter/inheritedcolumns.go repeats only a rename in the other parents, so VARIANT=type is open.
. "$(dirname "$0")/../lib.sh"
export PGOPTIONS="-c client_min_messages=warning"
parents="parcel, priced"; is_control && parents=parcel
start_servers
query_both "CREATE TABLE parcel (id int PRIMARY KEY, amount int)" "CREATE TABLE priced (id int PRIMARY KEY, amount int)" "CREATE TABLE child (PRIMARY KEY (id)) INHERITS ($parents)"
set_up_publisher "INSERT INTO child VALUES (1, 10)" "CREATE PUBLICATION p FOR TABLES IN SCHEMA public"
start_replication
case ${VARIANT:-} in
  rename | type)
    action="RENAME amount TO total"; [ "$VARIANT" = rename ] || action="ALTER amount TYPE bigint"
    migration_sql="ALTER TABLE parcel $action; ALTER TABLE priced $action"
    is_control || migration_sql="ALTER TABLE child NO INHERIT priced; $migration_sql; ALTER TABLE child INHERIT priced"
    set_up_publisher "$migration_sql" ;;
  *) set_up_publisher "ALTER TABLE parcel DROP amount" "ALTER TABLE priced DROP amount" "ALTER TABLE parcel ADD amount text" ;;
esac
set_up_publisher "INSERT INTO child VALUES (2, '20')"
wait_for_outcome
if [ "$OUTCOME" = stopped ]; then
  query_subscriber "$(get_status_field failure.repair_sql)" && wait_for_subscriber 15 || record_fault "the repair SQL does not resume the subscription: $(print_status)"
fi
exit_with_result
