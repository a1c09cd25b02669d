#!/usr/bin/env bash
# Promise: K9, C6: resync copies the slice, prepares in-doubt transactions again, and keeps subscriber-only values with their rows.
# Trigger: while an unrelated transaction is in doubt, the subscriber applies the UPDATE of a key in a table with subscriber-only values.
#   The subscriber is current when it is resynchronized. CONTROL=1 has no prepared transaction.
# Expected: the copy completes, because the operator has confirmed the keys.
# Actual: blocked: "the publisher has updated keys ... repeat such changes on the subscriber", which already has them.
# Cause: RecordKeyUpdates (apply/keyupdates.go) scans from the oldest PREPARE, and so counts the commits that were applied since.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE payment (id int PRIMARY KEY); INSERT INTO item VALUES (1), (2)" \
  "CREATE PUBLICATION p FOR ALL TABLES" || fail_setup publication
start_replication
query_subscriber "ALTER TABLE item ADD note int; UPDATE item SET note = id" || fail_setup "the subscriber's column"
is_control || query_publisher "BEGIN; INSERT INTO payment VALUES (1); PREPARE TRANSACTION 'payment'" || fail_setup PREPARE
query_publisher "UPDATE item SET id = 5 WHERE id = 1" && wait_for_subscriber 20 && "$PGFANOUT" resync s --pair-by-key || fail_setup resync
wait_for_subscriber 15 || record_fault "the copy has not completed: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT note FROM item WHERE id = 5" 1 || record_fault "the row has lost its subscriber-only value"
exit_with_result
