#!/usr/bin/env bash
# Promise: D1 (renames follow), I1. docs/schema-changes.md states that resync follows no renamed label, but not this effect.
# Trigger: the publisher renames an enum label that a subscriber's view uses, and `resync` skips that entry.
#   CONTROL=1 applies the rename before the resync.
# Effect: the view silently returns no rows, and `wait` succeeds.
# Cause: the copy adds the new label beside the former one (internal/apply/ddl/label.go) and gives it to the rows, while the view keeps the former label's OID.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TYPE state AS ENUM ('new', 'done'); CREATE TABLE item (id int PRIMARY KEY, state state)" \
  "CREATE VIEW open_items AS SELECT id FROM item WHERE state = 'new'"
query_publisher "INSERT INTO item VALUES (1, 'new'), (2, 'done')" "CREATE PUBLICATION p FOR TABLE item"
start_replication
is_control || stop_applier
query_publisher "ALTER TYPE state RENAME VALUE 'new' TO 'open'" "INSERT INTO item VALUES (3, 'open')" || fail_setup "RENAME VALUE"
! is_control || { wait_for_subscriber 20 || fail_setup "stream of the rename"; stop_applier; }
"$PGFANOUT" resync s || fail_setup resync
start_applier
exit_if_blocked
query="SELECT array_agg(id ORDER BY id) FROM open_items"
expected=$(query_publisher "$query") actual=$(query_subscriber "$query")
[ "$actual" = "$expected" ] || record_fault "view open_items: expected [$expected], actual [$actual]; $(print_status)"
"$PGFANOUT" verify s >verify.log 2>&1; echo "verify: exit code $?"
"$PGFANOUT" verify s --schema; echo "verify --schema: exit code $?"
exit_with_result
