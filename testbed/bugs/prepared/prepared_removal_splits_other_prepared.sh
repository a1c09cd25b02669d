#!/usr/bin/env bash
# Promise: P2, P3: a transaction that the subscriber has prepared commits whole.
# Trigger: a prepared transaction removes a table from the publication. Another one, which the subscriber has prepared with rows of that table,
#   commits directly after it. No server fails; the applier is stopped only to make the order certain. CONTROL=1 removes the table without a PREPARE.
# Expected: the commit has both UPDATEs, as in the control and with 0.3.0.
# Actual: the UPDATE of the removed table is missing. The state is streaming, and wait exits with 0.
# Cause: appendTransition in internal/publication/schema.go holds the stream at the first verdict. The copy rolls back every transaction whose
#   verdict it passes, and readSkippedEntries filters them by the publications at their commits.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, balance int); CREATE TABLE u (id int PRIMARY KEY, balance int)"
query_publisher "INSERT INTO t VALUES (1, 100); INSERT INTO u VALUES (1, 0)" "CREATE PUBLICATION p FOR TABLE t, u"
start_replication
query_publisher "BEGIN; UPDATE t SET balance = 0; UPDATE u SET balance = 100; PREPARE TRANSACTION 'payment'"
wait_for_subscriber 20 && has_result "$SUBSCRIBER_PORT" "SELECT gid FROM pg_prepared_xacts" payment || fail_setup PREPARE
stop_applier
if is_control; then
  query_publisher "ALTER PUBLICATION p DROP TABLE u"
else
  query_publisher "BEGIN; ALTER PUBLICATION p DROP TABLE u; PREPARE TRANSACTION 'migration'" "COMMIT PREPARED 'migration'"
fi
query_publisher "COMMIT PREPARED 'payment'"
start_applier
wait_until 30 wait_for_subscriber 10 || record_fault "the subscription has stopped: $(print_status)"
balances=$(query_subscriber "SELECT t.balance, u.balance FROM t, u")
[ "$balances" = "0|100" ] || record_fault "the subscriber has the balances $balances, expected 0|100"
exit_with_result
