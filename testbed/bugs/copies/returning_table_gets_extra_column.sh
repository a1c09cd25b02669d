#!/bin/bash
# Promise: D1 (a renamed column follows), C1.
# Trigger: a column is renamed while its table is outside the publication, and the table returns. CONTROL=1 renames it after the return.
# Expected: the subscriber has no column that the publisher never had.
# Actual: it silently gets the empty column title_dropped_3, which SELECT * returns.
# Cause: the return added the new name as a missing column, which the copy's rename then retired.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE item (id int PRIMARY KEY, name text); CREATE TABLE other (id int PRIMARY KEY)" "INSERT INTO item VALUES (1, 'first')" \
  "CREATE PUBLICATION p FOR TABLE item, other" || fail_setup "schema"
start_replication
statements=("ALTER TABLE item RENAME name TO title" "ALTER PUBLICATION p ADD TABLE item")
! is_control || statements=("${statements[1]}" "${statements[0]}")
for statement in "ALTER PUBLICATION p DROP TABLE item" "${statements[@]}"; do
  query_publisher "$statement" && wait_for_subscriber 20 || fail_setup "$statement"
done
extra_columns=$(query_subscriber "SELECT attname FROM pg_attribute WHERE attrelid = 'item'::regclass AND attnum > 0 AND NOT attisdropped AND attname NOT IN ('id', 'name', 'title')")
[ -z "$extra_columns" ] || record_fault "the subscriber has the extra column $extra_columns"
exit_with_result
