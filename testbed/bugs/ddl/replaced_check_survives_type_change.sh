#!/usr/bin/env bash
# Promise: D1: a constraint that the publisher replaces is dropped.
# Trigger: One transaction changes a column's type and replaces its CHECK > 0 by >= 0 under the same name. Insert 0.
# Expected: the row arrives, as without the type change (the control).
# Actual: the subscriber keeps the old CHECK, and the row is a conflict.
# Cause: internal/apply/ddl/constraint.go:85 ignores operators when it compares a CHECK across a type change.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, amount int CONSTRAINT valid_amount CHECK (amount > 0))"; set_up_publisher "CREATE PUBLICATION p FOR TABLE t"
start_replication
if is_control; then conversion=; else conversion="ALTER TABLE t ALTER amount TYPE bigint;"; fi
set_up_publisher "BEGIN; ALTER TABLE t DROP CONSTRAINT valid_amount; $conversion ALTER TABLE t ADD CONSTRAINT valid_amount CHECK (amount >= 0); COMMIT" \
  "INSERT INTO t VALUES (1, 0)"
expect_no_stop
exit_with_result
