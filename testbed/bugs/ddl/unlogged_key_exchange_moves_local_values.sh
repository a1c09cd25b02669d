#!/usr/bin/env bash
# Promise: D6 and C6: a rewrite keeps subscriber-only values with their rows, or stops.
# Trigger: SET UNLOGGED, exchange all published values of two rows, SET LOGGED.
# Expected: the notes follow their rows, as in a logged table (the control), or the subscription stops.
# Actual: each row has the other's note.
# Cause: internal/apply/target/succession.go:24 and internal/apply/ddl/refill.go:108 take equal published values as proof that a row is unchanged.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE seats (id int PRIMARY KEY, label text)"
set_up_subscriber "ALTER TABLE seats ADD note text"
set_up_publisher "INSERT INTO seats VALUES (1, 'A1'), (2, 'A2')" "CREATE PUBLICATION p FOR TABLES IN SCHEMA public"
start_replication
set_up_subscriber "UPDATE seats SET note = 'initially ' || id"
is_control || set_up_publisher "ALTER TABLE seats SET UNLOGGED"
set_up_publisher "UPDATE seats SET id = -id" "UPDATE seats SET id = 3 + id, label = 'A' || 3 + id" "ALTER TABLE seats SET LOGGED"
accept_explicit_stop
expect_subscriber_rows "SELECT id, note FROM seats ORDER BY id" "1|initially 2 2|initially 1"
exit_with_result
