#!/usr/bin/env bash
# Promise: K9, T2, D4 (a stop has a remedy).
# Trigger: the subscriber's enum has an order of its own, and a resync directly follows the upgrade from 0.3.0, so that nothing tells
#   that order from a missed exchange of labels. CONTROL=1 gives it the publisher's order.
# Expected: the subscription stops, and resumes with the same labels after the printed confirmation.
# Actual: the order is accepted without a record of it.
# Cause: findReusedLabel (internal/apply/ddl/label.go) took every difference for the subscriber's own.
. "$(dirname "$0")/../lib.sh"
start_servers
is_control && LABELS="'small', 'large'" || LABELS="'large', 'small'"
set_up_publisher "CREATE TYPE size AS ENUM ('small', 'large')"
set_up_subscriber "CREATE TYPE size AS ENUM ($LABELS)"
query_both "CREATE TABLE item (id int PRIMARY KEY, size size)"
set_up_publisher "INSERT INTO item VALUES (1, 'small')" "CREATE PUBLICATION p FOR TABLE item"
PGFANOUT=${PGFANOUT_0_3_0:?} start_replication
stop_applier; stop_relay; start_relay
set_up_publisher "INSERT INTO item VALUES (2, 'large')"
wait_until 30 is_relay_streaming && "$PGFANOUT" resync s >resync.log 2>&1 || fail_setup "pgfanout resync"
start_applier
if ! is_control; then
  wait_for_outcome
  confirmation_sql=$(get_status_field error | sed -n 's/.*run instead: \([^;]*\).*/\1/p')
  [ -n "$confirmation_sql" ] || { record_fault "no confirmation is requested: $(print_status)"; exit_with_result; }
  set_up_subscriber "$confirmation_sql"
fi
wait_until 60 wait_for_subscriber 10 || record_fault "the subscription does not resume: $(print_status)"
expect_equal_rows "TABLE item ORDER BY id"
expect_subscriber_rows "SELECT enum_range(NULL::size)::text[] = ARRAY[$LABELS]" t
exit_with_result
