#!/usr/bin/env bash
# Promise: T3 (all writes work with every replica identity), T4 (other indexes work), K12 (the manual's remedies work as written).
# Trigger: the publisher's primary key ends with a box[] column. The subscriber's key omits that column, as the README advises for a blocked
#   copy. The publisher then updates a row, or with VARIANT=delete deletes one. CONTROL=1 keeps the publisher's key on the subscriber.
# Effect: the subscription is blocked with "could not identify an equality operator for type box", without repair SQL.
# Cause: chooseKey in internal/apply/target/indexes.go accepts the narrower index as the key, but leaves the box[] column in matchColumns, which
#   a keyed statement compares with the operator =.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int, bounds box[], amount int, PRIMARY KEY (id, bounds))"
set_up_publisher "INSERT INTO item VALUES (1, '{(1,1),(0,0)}', 0)" "CREATE PUBLICATION p FOR TABLE item"
start_replication
is_control || set_up_subscriber "ALTER TABLE item DROP CONSTRAINT item_pkey, ADD PRIMARY KEY (id)"
if [ "${VARIANT:-}" = delete ]; then set_up_publisher "DELETE FROM item"; else set_up_publisher "UPDATE item SET amount = 1"; fi
expect_no_stop
[ "$FAULT_COUNT" != 0 ] || expect_equal_rows "TABLE item"
exit_with_result
