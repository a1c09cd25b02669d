#!/usr/bin/env bash
# Promise: C1: a table that enters the slice is copied automatically.
# Trigger: a table leaves the publication, is updated, and returns with a column list that omits a column. CONTROL=1 has no list.
# Expected: the copy continues, and the values of the omitted column move to pgfanout.saved_rows.
# Actual: blocked until resync --table, for values "in subscriber-only columns" that the publisher has written.
# Cause: getPairingCheckSQL (internal/apply/copier/install.go) checks every unpublished column of a retired table.
. "$(dirname "$0")/../lib.sh"
start_servers
set_up_publisher "CREATE TABLE item (id int PRIMARY KEY, label text, cost int); CREATE TABLE other (id int)" "INSERT INTO item VALUES (1, 'a', 10)" \
  "CREATE PUBLICATION p FOR TABLE item, other"
start_replication
set_up_publisher "ALTER PUBLICATION p DROP TABLE item" "UPDATE item SET label = 'b'" "ALTER PUBLICATION p ADD TABLE item $(is_control || echo '(id, label)')"
expect_no_stop
is_control && expected_rows="(1,b,10)" || expected_rows="(1,a,10) (1,b,)"
expect_subscriber_rows "SELECT row_text FROM pgfanout.saved_rows UNION ALL SELECT item::text FROM item ORDER BY 1" "$expected_rows"
exit_with_result
