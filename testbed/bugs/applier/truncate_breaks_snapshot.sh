#!/usr/bin/env bash
# Promise: P2, with its limit: TRUNCATE is not MVCC-safe on any PostgreSQL server, so a snapshot of the subscriber shows what one of the publisher does.
# Trigger: Hold a REPEATABLE READ snapshot on each server across a TRUNCATE and reload, then read the table. CONTROL=1 uses DELETE.
# Expected: both snapshots have the old total, and no rows after TRUNCATE or the old rows after DELETE.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE items (id int PRIMARY KEY, amount int)" "CREATE TABLE totals (id int PRIMARY KEY, item_count int)"
set_up_publisher "INSERT INTO items SELECT generate_series(1, 3), 1" "INSERT INTO totals VALUES (1, 3)" "CREATE PUBLICATION p FOR TABLE items, totals"
start_replication
mkfifo publisher.in subscriber.in
query_publisher <publisher.in >publisher.out & publisher_reader_pid=$!
query_subscriber <subscriber.in >subscriber.out & subscriber_reader_pid=$!
exec 7>publisher.in 8>subscriber.in
send_to_readers() { echo "$1" >&7; echo "$1" >&8; }
send_to_readers "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT item_count FROM totals;"
wait_until 20 test -s publisher.out -a -s subscriber.out || fail_setup "a reader has no snapshot"
if is_control; then removal_sql="DELETE FROM items"; else removal_sql="TRUNCATE items"; fi
set_up_publisher "BEGIN; $removal_sql; INSERT INTO items SELECT generate_series(1, 5), 1; UPDATE totals SET item_count = 5; COMMIT"
wait_for_subscriber 20 || record_fault "the reader delays the transaction: $(print_status)"
send_to_readers "SELECT count(*) FROM items; SELECT item_count FROM totals; COMMIT; SELECT count(*) FROM items;"; exec 7>&- 8>&-
wait "$publisher_reader_pid" || fail_setup "the publisher's reader"
wait "$subscriber_reader_pid" || record_fault "the subscriber's reader has failed"
cmp -s publisher.out subscriber.out || record_fault "results of the subscriber's reader: expected $(xargs <publisher.out), actual $(xargs <subscriber.out)"
exit_with_result
