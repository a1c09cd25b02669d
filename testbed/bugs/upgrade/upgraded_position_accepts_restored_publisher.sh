#!/usr/bin/env bash
# Promise: P1, P5 and R10, which hold across upgrades.
# Trigger: Upgrade from 0.1.0. Before the slice's next transaction, restore the publisher's machine from a disk snapshot, and write past the
#   subscriber's position.
# Expected: the slot is lost, as it is without the upgrade (the control).
# Actual: the subscriber keeps the erased row and skips a new one; wait exits with 0.
# Cause: internal/relay/position.go:59 (checkAnchor) accepts an anchor without a commit record, and the first stream after the upgrade does not store
#   one.
. "$(dirname "$0")/../lib.sh"
current_release=$PGFANOUT
is_control || PGFANOUT=${PGFANOUT_PREVIOUS:?}
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; set_up_publisher "CREATE TABLE unpublished (id int)" "CREATE PUBLICATION p FOR TABLE t"
start_replication
set_up_publisher "INSERT INTO t VALUES (1)"; require_subscriber
stop_applier; stop_relay; back_up_publisher_machine; start_relay; start_applier
set_up_publisher "INSERT INTO unpublished SELECT generate_series(1, 10000)" "INSERT INTO t VALUES (2)"; require_subscriber
stop_applier; stop_relay; PGFANOUT=$current_release; start_relay; start_applier; require_subscriber
stop_applier; stop_relay; restore_publisher_machine
set_up_publisher "INSERT INTO t VALUES (3)" "INSERT INTO unpublished SELECT generate_series(1, 100000)"
start_relay; start_applier
set_up_publisher "INSERT INTO t VALUES (4)"
accept_explicit_stop
expect_equal_rows "SELECT id FROM t ORDER BY id"
exit_with_result
