#!/usr/bin/env bash
# Promise: D1 (renames follow), D4 (the repair SQL resumes a stop).
# Trigger: a child inherits two columns from two parents. One transaction renames amount to amount_old and amount_new to amount in both parents,
#   between NO INHERIT and INHERIT. CONTROL=1 makes only the first rename. VARIANT=workaround runs the publisher's statements on the subscriber.
# Expected: the subscriber follows. Actual: it is blocked with SQLSTATE 42P16, and its repair SQL fails in the same way.
# Cause: RenameColumns (internal/apply/ddl/column.go) uses the temporary name pgfanout_renamed_N for a column whose new name is in use.
#   IsMadeBy does not find such a rename in the publisher's changes, so adaptRename (internal/apply/alter/inheritedcolumns.go) does not repeat it.
. "$(dirname "$0")/../lib.sh"
export PGOPTIONS="-c client_min_messages=warning"
start_servers
query_both "CREATE TABLE parcel (id int PRIMARY KEY, amount int, amount_new int)" "CREATE TABLE priced (LIKE parcel INCLUDING ALL)" \
  "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parcel, priced)"
set_up_publisher "INSERT INTO child VALUES (1, 10, 20)" "CREATE PUBLICATION p FOR TABLES IN SCHEMA public"
start_configured_replication
migration_sql="ALTER TABLE child NO INHERIT priced"
for parent in parcel priced; do
  migration_sql+="; ALTER TABLE $parent RENAME amount TO amount_old"
  is_control || migration_sql+="; ALTER TABLE $parent RENAME amount_new TO amount"
done
migration_sql+="; ALTER TABLE child INHERIT priced"
set_up_publisher "$migration_sql"
wait_for_outcome
if [ "$OUTCOME" = stopped ]; then
  repair_sql=$(get_status_field failure.repair_sql); [ "${VARIANT:-}" != workaround ] || repair_sql=$migration_sql
  query_subscriber "$repair_sql" && wait_for_subscriber 15 || { record_fault "the repair SQL does not resume the subscription: $(print_status)"; exit_with_result; }
fi
expect_equal_rows "SELECT to_jsonb(child) FROM child"
exit_with_result
