#!/usr/bin/env bash
# Promise: D1, D4: a renamed label follows, and DDL stops if it changes the meaning of a local object.
# Trigger: the operator adds a label on the subscriber, and the publisher then renames another one to it, which a view compares with. CONTROL=1 adds no label.
# Expected: the view has the publisher's rows, or the subscription stops.
# Actual: the subscription streams, and the view is silently empty.
# Probable cause: a copy gives the rows the existing label, and the view keeps the OID of the former one.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TYPE state AS ENUM ('new', 'paid')" "CREATE TABLE invoice (id int PRIMARY KEY, state state)" "CREATE VIEW unpaid AS SELECT id FROM invoice WHERE state = 'new'"
query_publisher "INSERT INTO invoice VALUES (1, 'new')" "CREATE PUBLICATION p FOR TABLE invoice"
start_replication
is_control || query_subscriber "ALTER TYPE state ADD VALUE 'open' BEFORE 'paid'" || fail_setup "ADD VALUE"
query_publisher "ALTER TYPE state RENAME VALUE 'new' TO 'open'" "INSERT INTO invoice VALUES (2, 'open')" || fail_setup "RENAME VALUE"
wait_until 30 has_settled || fail_setup "the subscription is neither current nor blocked"
has_state blocked || has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM unpaid" 2 ||
  record_fault "rows of unpaid: expected 2, actual $(query_subscriber "SELECT count(*) FROM unpaid"): $(print_status)"
exit_with_result
