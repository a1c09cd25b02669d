#!/usr/bin/env bash
# Promise: D1, which holds across upgrades: dropped constraints follow.
# Trigger: Upgrade from 0.2.0, drop a CHECK before the publisher's next checkpoint, and insert a formerly invalid value.
# Expected: the row arrives, as without the upgrade (the control).
# Actual: the drop is silently ignored, and the row is a conflict.
# Cause: internal/decode/catalog/observe.go:50 ignores changes to pg_constraint tuples that the upgraded mirror lacks.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, amount int CONSTRAINT positive CHECK (amount > 0))"; set_up_publisher "CREATE PUBLICATION p FOR TABLE t"
if is_control; then start_replication; else PGFANOUT=${PGFANOUT_0_2_0:?} start_replication; fi
stop_applier; stop_relay; start_relay; start_applier; require_subscriber
set_up_publisher "ALTER TABLE t DROP CONSTRAINT positive" "INSERT INTO t VALUES (1, 0)"
expect_no_stop
exit_with_result
