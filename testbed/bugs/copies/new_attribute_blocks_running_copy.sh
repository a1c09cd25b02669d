#!/usr/bin/env bash
# Promise: C4: a copy completes under column changes.
# Trigger: ADD ATTRIBUTE commits between the snapshot of a copy and the read of a table with that type. CONTROL=1 omits it.
# Expected: the copy of that table restarts.
# Actual: until its next attempt, the subscription is blocked with "malformed value of type ...; correct the subscriber's schema".
# Cause: the publisher sends a value with the present fields of its type, which the snapshot's descriptor lacks.
. "$(dirname "$0")/../lib.sh"
start_servers
set_up_publisher "CREATE TYPE address AS (street text); CREATE TABLE customer (id int PRIMARY KEY, home address); INSERT INTO customer VALUES (1, '(a)')" \
  "CREATE TABLE filler AS SELECT repeat('x', 1000) FROM generate_series(1, 6000)" "CREATE PUBLICATION p FOR TABLE customer, filler"
SUBSCRIPTION_KEYS=$'max_copy_connections = 1\nmax_copy_rate = "1MB"' write_config
start_relay; start_applier
wait_until 30 grep -qs "staging tables" applier.log || fail_setup "start of the copy"
is_control || set_up_publisher "ALTER TYPE address ADD ATTRIBUTE zip int"
wait_until 60 wait_for_subscriber 30 || record_fault "the copy has not finished: $(print_status)"
! grep "state=blocked" applier.log || record_fault "the subscription was blocked"
expect_equal_rows "TABLE customer"
exit_with_result
