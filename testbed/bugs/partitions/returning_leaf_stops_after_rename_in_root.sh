#!/bin/bash
# Promise: C1: a table that enters the slice is copied automatically.
# Trigger: a root leaves the publication, a column is renamed, and its leaf is published under its own name. CONTROL=1 renames no column.
# Expected: the copy completes.
# Actual: it needs resync --table, because the values under the former name count as unpublished ones.
# Cause: the records of the root have its column numbers, which need not be those of the leaf, so the applier adds the new name as a new column.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY, note text) PARTITION BY LIST (id); CREATE TABLE leaf PARTITION OF event DEFAULT; CREATE TABLE other (id int)"
set_up_publisher "INSERT INTO event VALUES (1, 'a')" "CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
start_replication
set_up_publisher "ALTER PUBLICATION p SET TABLE other"
is_control || set_up_publisher "ALTER TABLE event RENAME note TO remark"
set_up_publisher "ALTER PUBLICATION p SET TABLE leaf"
expect_no_stop
exit_with_result
