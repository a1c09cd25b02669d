#!/usr/bin/env bash
# Promise: P1, P3, D1: a prepared transaction survives restarts of the subscriber and commits with the publisher's values, and types follow.
# Trigger: while a transaction is in doubt, its table leaves the publication. An enum that it shares with a published table then has a label renamed,
#   and the former name added again. Two starts of the subscriber make the applier prepare the transaction again. CONTROL=1 omits those starts.
#   VARIANT=rename only renames the label. VARIANT=attribute adds an attribute to a shared composite type.
# Expected: the row has the publisher's values.
# Actual: it silently has the new label with the former name. The variants stop the subscription, and no change of its rows resumes it.
# Cause: restoreDepartedTarget in internal/publication/resend.go describes the table by the state at its departure, although the subscriber's
#   types have followed the publisher since.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TYPE state AS ENUM ('open'); CREATE TYPE amount AS (units int);
  CREATE TABLE t (id int PRIMARY KEY, state state, amount amount); CREATE TABLE other (LIKE t INCLUDING ALL); CREATE PUBLICATION p FOR TABLE t, other"
start_replication
query_publisher "BEGIN; INSERT INTO t VALUES (1, 'open', '(5)'); PREPARE TRANSACTION 'payment'" "ALTER PUBLICATION p DROP TABLE t"
wait_for_subscriber 20 || fail_setup "ALTER PUBLICATION"
case ${VARIANT:-} in
  attribute) query_publisher "ALTER TYPE amount ADD ATTRIBUTE cents int" ;;
  rename) query_publisher "ALTER TYPE state RENAME VALUE 'open' TO 'legacy_open'" ;;
  *) query_publisher "ALTER TYPE state RENAME VALUE 'open' TO 'legacy_open'" "ALTER TYPE state ADD VALUE 'open'" ;;
esac
wait_for_subscriber 20 || fail_setup "ALTER TYPE"
if ! is_control; then
  stop_applier
  run_pg_ctl subscriber -m immediate restart && run_pg_ctl subscriber -m fast restart || fail_setup "restart the subscriber"
  start_applier
fi
query_publisher "COMMIT PREPARED 'payment'"
wait_for_subscriber 20 || record_fault "the subscription has stopped: $(print_status)"
expected_rows=$(query_publisher "TABLE t") actual_rows=$(query_subscriber "TABLE t")
[ "$actual_rows" = "$expected_rows" ] || record_fault "table t has the rows '$actual_rows', expected '$expected_rows'"
exit_with_result
