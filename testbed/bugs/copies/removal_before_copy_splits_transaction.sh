#!/usr/bin/env bash
# Promise: P1, P2, P3: a transaction that commits while its tables are published arrives whole.
# Trigger: during a backlog, a table gets another row filter, a transaction that the subscriber has prepared commits, and the table then
#   leaves the publication. VARIANT=plain uses an ordinary transaction. VARIANT=returned removes, adds and removes the table while the
#   transaction is in doubt and another table awaits a copy. CONTROL=1 lets each copy finish before the next statement.
# Expected: the subscriber has both UPDATEs, or stops.
# Actual: it has only the UPDATE of the table that stays published. The state is streaming, and wait exits with 0.
# Cause: a held stream omits the rows of a table that awaits its copy (isAwaitingCopy in internal/publication), and the table's departure
#   cancels that copy. The Copy entry has the transaction's other rows, and rolls back the subscriber's prepared transaction.
. "$(dirname "$0")/../lib.sh"
VARIANT=${VARIANT:-}
PAYMENT_SQL="UPDATE t SET balance = 0; UPDATE u SET balance = 100"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, balance int); CREATE TABLE u (id int PRIMARY KEY, balance int); CREATE TABLE other (id int PRIMARY KEY)"
query_publisher "INSERT INTO t VALUES (1, 100); INSERT INTO u VALUES (1, 0)" "CREATE PUBLICATION p FOR TABLE t, u, other"
start_replication
if [ "$VARIANT" != plain ]; then
  query_publisher "BEGIN; $PAYMENT_SQL; PREPARE TRANSACTION 'payment'"
  wait_for_subscriber 20 && has_result "$SUBSCRIBER_PORT" "SELECT gid FROM pg_prepared_xacts" payment || fail_setup PREPARE
fi
is_control || stop_applier
FILTER_SQL="ALTER PUBLICATION p SET TABLE t, u WHERE (id < 100), other" REMOVAL_SQL="ALTER PUBLICATION p DROP TABLE u"
case $VARIANT in
  plain) run_statements "$FILTER_SQL" "$PAYMENT_SQL" "$REMOVAL_SQL" ;;
  returned) run_statements "ALTER PUBLICATION p SET TABLE t, u, other WHERE (id < 100)" "$REMOVAL_SQL" "ALTER PUBLICATION p ADD TABLE u" "$REMOVAL_SQL" \
    "COMMIT PREPARED 'payment'" ;;
  *) run_statements "$FILTER_SQL" "COMMIT PREPARED 'payment'" "$REMOVAL_SQL" ;;
esac
is_control || start_applier
expected_balances="0|100"
if ! wait_until 20 wait_for_subscriber 10; then
  expected_balances="100|0"
  has_state blocked || record_fault "the subscription is not current: $(print_status)"
fi
balances=$(query_subscriber "SELECT t.balance, u.balance FROM t, u")
[ "$balances" = "$expected_balances" ] || record_fault "the subscriber has the balances $balances, expected $expected_balances"
exit_with_result
