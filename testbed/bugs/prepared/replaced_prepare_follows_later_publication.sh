#!/usr/bin/env bash
# Promise: P1, P3, T7: a prepared transaction commits whole, filtered by the publications as they were at its PREPARE.
# Trigger: while a transaction is in doubt, one of its tables leaves the publication. A PostgreSQL 17 or 18 subscriber then crashes and restarts
#   once more without an applier, which therefore prepares the transaction again. CONTROL=1 omits the crash.
# Expected: the commit has both changes, as it has without the crash.
# Actual: the DELETE is missing. The state is streaming, and wait exits with 0.
# Cause: a PREPARE that the relay sends again has only the tables that are published at the stream's position.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE u (id int PRIMARY KEY)"
query_publisher "INSERT INTO u VALUES (1)" "CREATE PUBLICATION p FOR TABLE t, u"
start_replication
query_publisher "BEGIN; INSERT INTO t VALUES (1); DELETE FROM u; PREPARE TRANSACTION 'payment'"
query_publisher "ALTER PUBLICATION p DROP TABLE u" "INSERT INTO t VALUES (2)"
wait_for_subscriber 20 || fail_setup "PREPARE"
stop_applier
is_control || run_pg_ctl subscriber -m immediate restart || fail_setup "crash the subscriber"
run_pg_ctl subscriber -m fast restart || fail_setup "restart the subscriber"
start_applier
query_publisher "COMMIT PREPARED 'payment'"
wait_for_subscriber 20; exit_code=$?
echo "wait: exit code $exit_code; $(print_status)"
[ "$exit_code" != 0 ] || has_result "$SUBSCRIBER_PORT" "SELECT (SELECT count(*) FROM t), (SELECT count(*) FROM u)" "2|0" ||
  record_fault "wait exited with 0, but the subscriber has only a part of the transaction"
exit_with_result
