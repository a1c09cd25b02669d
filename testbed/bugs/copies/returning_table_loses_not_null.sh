#!/bin/bash
# Promise: D1: the applier drops only the constraints that the publisher has dropped.
# Trigger: an unchanged table of a PostgreSQL 18 publisher leaves the publication and returns. CONTROL=1 keeps it published.
# Expected: the subscriber's column stays NOT NULL, like the publisher's.
# Actual: the applier drops NOT NULL from every column outside the primary key.
# Cause: from PostgreSQL 18, an entering table is described with NOT NULL only on its primary key, and DropMissedConstraints
#   (apply/ddl/missedconstraints.go) compares that with the complete definition of its departure.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, label text NOT NULL); CREATE TABLE other (id int PRIMARY KEY)"
query_publisher "INSERT INTO item VALUES (1, 'a')" "CREATE PUBLICATION p FOR TABLE item, other" || fail_setup "publication"
start_replication
is_control || query_publisher "ALTER PUBLICATION p DROP TABLE item" "ALTER PUBLICATION p ADD TABLE item" || fail_setup "return"
wait_for_subscriber 20 || record_fault "stopped: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT attnotnull FROM pg_attribute WHERE attrelid = 'item'::regclass AND attname = 'label'" t ||
  record_fault "item.label has lost NOT NULL on the subscriber"
exit_with_result
