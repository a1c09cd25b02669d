#!/usr/bin/env bash
# Promise: D10, I1 (a table that is truncated on the subscriber makes the subscription blocked, and fails wait).
# Trigger: a prepared transaction on an unpublished table is older than a table's rows. The subscriber truncates that table, inserts a row and
#   rewrites it. CONTROL=1 omits the prepared transaction.
# Expected: blocked, at the latest after the verdict, or all rows.
# Actual: streaming, and wait succeeds with 1 of 100 rows, also after the verdict.
# Cause: XIDHorizon (internal/relay/stream/histogram.go) is the xmin of the publisher's snapshot, so the second count omits every row that is
#   newer than the oldest open transaction of any database. hasMissingRows (internal/apply/rewritecheck.go) takes that as proof of completeness.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY)"
query_publisher "CREATE TABLE payment (id int)" "CREATE PUBLICATION p FOR TABLE item" || fail_setup "publication"
start_replication
is_control || query_publisher "BEGIN; INSERT INTO payment VALUES (1); PREPARE TRANSACTION 'payment'" || fail_setup "PREPARE"
query_publisher "INSERT INTO item SELECT generate_series(1, 100)" && wait_for_subscriber 20 || fail_setup "INSERT"
sleep 2
query_subscriber "TRUNCATE item; INSERT INTO item VALUES (1); ALTER TABLE item ADD weight float8 DEFAULT random()" || fail_setup "TRUNCATE"
sleep 5
is_control || query_publisher "COMMIT PREPARED 'payment'" || fail_setup "verdict"
sleep 10
if wait_for_subscriber 10 && ! has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM item" 100; then record_fault "wait succeeds with 1 of 100 rows: $(print_status)"; fi
exit_with_result
