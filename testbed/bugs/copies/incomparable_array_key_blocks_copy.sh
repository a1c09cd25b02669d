#!/usr/bin/env bash
# Promise: T2, C1, K7: built-in and nested types work, also in a copy.
# Trigger: a primary key ends with a box[] column, and the table gets a row filter. CONTROL=1 leaves that column out of the key.
# Expected: the automatic copy completes.
# Actual: it is blocked with "could not identify a comparison function for type box". `resync --table` and `repair` fail likewise.
# Probable cause: chooseKey in internal/apply/target/indexes.go treats the table as keyless, so a changed row is deleted and inserted again,
#   and the index compares the arrays of both versions.
. "$(dirname "$0")/../lib.sh"
KEY="id, bounds"; is_control && KEY=id
start_servers
query_both "CREATE TABLE item (id int, bounds box[], amount int, PRIMARY KEY ($KEY))"
query_publisher "INSERT INTO item SELECT generate_series(1, 3), '{(1,1),(0,0)}', 0" "CREATE PUBLICATION p FOR TABLE item"
start_replication
stop_applier
query_publisher "ALTER PUBLICATION p SET TABLE item WHERE (id < 3)" "UPDATE item SET amount = 1" || fail_setup "UPDATE"
start_applier
wait_until 30 has_settled || fail_setup "the subscription is neither current nor blocked"
has_result "$SUBSCRIBER_PORT" "SELECT count(*), sum(amount) FROM item" "2|2" || record_fault "the copy has not committed: $(print_status)"
exit_with_result
