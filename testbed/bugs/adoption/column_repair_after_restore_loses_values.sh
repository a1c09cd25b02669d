#!/usr/bin/env bash
# Promise: D12 (DDL that the subscriber already has is skipped), D4 (the repair SQL resumes), P1.
# Trigger: between a subscriber's dump and restore and its first applier, a migration runs on both servers: it renames a column, adds one with the former
#   name, and creates a view of both. CONTROL=1 omits the restore.
# Effect: the subscription stops, and the repair SQL renames the column with the replicated values away. No copy follows, so the column is NULL and `wait` succeeds.
# Cause: without records, ListOccupiedRenames (internal/apply/ddl/occupiednames.go) takes the renamed column for the subscriber's own.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, price int)"
query_publisher "INSERT INTO item VALUES (1, 100)" "CREATE PUBLICATION p FOR TABLE item"
start_replication
stop_applier
is_control || restore_subscriber
query_both "ALTER TABLE item RENAME price TO former_price" "ALTER TABLE item ADD price int" "CREATE VIEW prices AS TABLE item"
wait_until 20 has_relay_reached_lsn "$(query_publisher "SELECT pg_current_wal_lsn()")" || fail_setup "the relay lacks the migration"
start_applier
apply_repair_sql
actual=$(query_subscriber "SELECT former_price FROM item")
[ "$actual" = 100 ] || record_fault "item.former_price: expected 100, actual '$actual'; $(print_status)"
exit_with_result
