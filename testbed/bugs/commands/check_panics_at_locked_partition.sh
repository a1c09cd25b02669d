#!/usr/bin/env bash
# Promise: K16 (`check` warns of a locked table), K1. The runbook runs `check` during an upgrade.
# Trigger: a prepared TRUNCATE locks one published partition on the subscriber, and the backlog creates a table. CONTROL=1 omits the TRUNCATE.
# Expected: `check` prints its findings.
# Actual: it panics with a nil pointer dereference.
# Cause: listUnlockedTargets in internal/cli/check/tables.go removes the partition from the targets, so countLeaves in
#   internal/cli/provision/parents.go finds no table for it.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id)" "CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (0) TO (100)" \
  "CREATE TABLE orders_2 PARTITION OF orders FOR VALUES FROM (100) TO (200)" "CREATE PUBLICATION p FOR TABLE orders"
start_replication
is_control || query_publisher "BEGIN; TRUNCATE orders_1; PREPARE TRANSACTION 'cleanup'"
wait_for_subscriber 30 || fail_setup PREPARE
stop_applier
query_publisher "CREATE TABLE orders_3 PARTITION OF orders FOR VALUES FROM (200) TO (300)"
run_command check
! grep -q '^panic' command.out || record_fault "check panics"
exit_with_result
