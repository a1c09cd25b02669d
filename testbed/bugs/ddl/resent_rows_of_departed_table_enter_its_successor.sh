#!/usr/bin/env bash
# Promise: P1, I1, I3: a fully published table has only the publisher's rows of that table.
# Trigger: while a transaction is in doubt, its table leaves the publication and its schema is renamed. A new table with the former name is then
#   published. Nothing crashes or restarts. CONTROL=1 commits first. With VARIANT=delete the transaction deletes a key that both tables have.
# Expected: the new table has the publisher's rows.
# Actual: the transaction commits its changes of the former table in the new one, and wait exits with 0.
# Cause: the applier prepares the transaction again in order to rename the retired table. restoreDepartedTarget in internal/publication/resend.go
#   sends its rows under the name at the departure, which ListTablePositions in internal/apply/store does not compare with the present one.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE SCHEMA live; CREATE TABLE live.t (id int PRIMARY KEY); INSERT INTO live.t VALUES (1); CREATE PUBLICATION p FOR TABLE live.t"
start_replication
statement="INSERT INTO live.t VALUES (3)"
[ "${VARIANT:-}" != delete ] || statement="DELETE FROM live.t"
query_publisher "BEGIN; $statement; PREPARE TRANSACTION 'payment'" "ALTER PUBLICATION p DROP TABLE live.t"
! is_control || query_publisher "COMMIT PREPARED 'payment'"
wait_for_subscriber 20 || fail_setup "ALTER PUBLICATION"
query_publisher "ALTER SCHEMA live RENAME TO archive" \
  "CREATE SCHEMA live; CREATE TABLE live.t (id int PRIMARY KEY); INSERT INTO live.t VALUES (1), (2); ALTER PUBLICATION p ADD TABLE live.t"
wait_for_subscriber 20
is_control || query_publisher "COMMIT PREPARED 'payment'"
wait_for_subscriber 20 || record_fault "the subscription has stopped: $(print_status)"
actual_ids=$(query_subscriber "SELECT array_agg(id ORDER BY id) FROM live.t")
[ "$actual_ids" = "{1,2}" ] || record_fault "table live.t has the IDs $actual_ids, expected {1,2}"
exit_with_result
