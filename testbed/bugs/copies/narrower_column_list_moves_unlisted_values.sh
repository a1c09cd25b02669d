#!/bin/bash
# Promise: C6: values of unpublished columns stay with their rows, also across key UPDATEs, or the copy stops.
# Trigger: a table leaves the publication, its rows are renumbered, and it returns with a column list that omits cost. CONTROL=1 keeps the keys.
#   VARIANT=updated also changes every label, so that nothing identifies the rows.
# Expected: no row has the cost of another, whether the subscription continues or stops.
# Actual: the rows silently exchange their costs, although label identifies them. Release 0.3.0 does so too.
# Cause: getPairingCheckSQL (apply/copier/install.go) exempts the newly unlisted columns, and the copy pairs the rows by their keys.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE item (id int PRIMARY KEY, label text, cost int); CREATE TABLE other (id int)" "INSERT INTO item VALUES (1, 'a', 10), (2, 'b', 20)" \
  "CREATE PUBLICATION p FOR TABLE item, other" || fail_setup "schema"
start_replication
query_publisher "ALTER PUBLICATION p DROP TABLE item" || fail_setup "removal"
is_control || query_publisher "UPDATE item SET id = id + 10; UPDATE item SET id = 13 - id" || fail_setup "new keys"
[ "${VARIANT:-}" != updated ] || query_publisher "UPDATE item SET label = upper(label)" || fail_setup "new labels"
query_publisher "ALTER PUBLICATION p ADD TABLE item (id, label)" || fail_setup "return"
wait_for_subscriber 15 || has_state blocked || record_fault "neither current nor blocked: $(print_status)"
actual=$(query_subscriber "SELECT array_agg(item) FROM item WHERE (lower(label), cost) NOT IN (('a', 10), ('b', 20))")
[ -z "$actual" ] || record_fault "rows with the cost of another: $actual"
expect_subscriber_rows "SELECT cost FROM item WHERE cost > 0 UNION ALL SELECT cost FROM pgfanout.saved_rows, pgfanout.parse_saved_row(column_names, row_text, NULL::item) ORDER BY 1" "10 20"
exit_with_result
