#!/usr/bin/env bash
# Promise: D2 (a dropped attribute is retired), K9, K7, D1.
# Trigger: resync --table after DROP ATTRIBUTE on a column's composite type. VARIANT=add_attribute, add_column or repair does that instead.
#   CONTROL=1 also drops the attribute on the subscriber.
# Expected: each of them succeeds.
# Actual: "malformed record literal". The subscription is blocked, or repair advises resync --table, which blocks it.
# Cause: only Column.appendText in internal/apply/target/fields.go adds the retired fields. The installation of staged rows,
#   internal/apply/addedcolumn.go and repair pass the publisher's text to the subscriber's type.
. "$(dirname "$0")/lib.sh"
start_servers
set_up_publisher "CREATE TYPE location AS (site int, legacy_code int, shelf int)" "CREATE TABLE stock (id int PRIMARY KEY, location location)" \
  "INSERT INTO stock VALUES (1, '(1,2,3)'), (2, '(4,5,6)')" "CREATE PUBLICATION p FOR TABLE stock"
start_processes; require_subscriber
set_up_publisher "ALTER TYPE location DROP ATTRIBUTE legacy_code"; require_subscriber
if is_control; then set_up_subscriber "ALTER TYPE location DROP ATTRIBUTE legacy_code"; fi
case "${VARIANT:-}" in
  add_attribute) set_up_publisher "ALTER TYPE location ADD ATTRIBUTE aisle text" ;;
  add_column) set_up_publisher "ALTER TABLE stock ADD origin location DEFAULT '(7,8)'" ;;
  repair) set_up_subscriber "DELETE FROM stock WHERE id = 2"; "$PGFANOUT" repair s || record_fault "repair exits with $?" ;;
  *) "$PGFANOUT" resync s --table public.stock ;;
esac
wait_for_subscriber 10 || record_fault "wait failed: $(print_status)"
exit_with_result
