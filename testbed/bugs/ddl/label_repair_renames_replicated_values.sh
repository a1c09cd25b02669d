#!/usr/bin/env bash
# Promise: D12 (DDL that the subscriber already has is skipped), D4 (the repair SQL resumes), P1.
# Trigger: a migration renames a label and then adds its former name again. It runs on the subscriber first, where a view has any constant of the type.
#   CONTROL=1 runs it only on the publisher.
# Effect: the subscription stops, and the repair SQL gives all replicated rows the label open_local_N. No copy follows, and `wait` succeeds.
# Cause: ListOccupiedLabelRenames (internal/apply/ddl/occupiednames.go) takes the renamed label for the subscriber's own.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TYPE state AS ENUM ('new', 'paid')" "CREATE TABLE invoice (id int PRIMARY KEY, state state)" "CREATE VIEW paid AS SELECT id FROM invoice WHERE state = 'paid'"
query_publisher "INSERT INTO invoice VALUES (1, 'new')" "CREATE PUBLICATION p FOR TABLE invoice"
start_replication
migration=("ALTER TYPE state RENAME VALUE 'new' TO 'open'" "ALTER TYPE state ADD VALUE 'new'")
is_control || query_subscriber "${migration[@]}" || fail_setup "migration on the subscriber"
query_publisher "${migration[@]}" || fail_setup "migration on the publisher"
apply_repair_sql
actual=$(query_subscriber "SELECT state FROM invoice")
[ "$actual" = open ] || record_fault "invoice.state: expected open, actual $actual; $(print_status)"
exit_with_result
