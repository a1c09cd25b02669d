#!/usr/bin/env bash
# Promise: K4, I1 and R9: `wait` exits with 0 only if the subscriber has everything that the current publisher has committed.
# Trigger: after a synchronous failover, the former primary runs again (its machine has rebooted), and the current primary needs
#   more than 1 s to accept one connection (its postmaster is paused for 4 s). The subscriber lags, here behind a table lock.
#   CONTROL=1 leaves the former primary stopped.
# Expected: `wait` fails or times out, because the relay follows timeline 2 and the subscriber lacks an acknowledged commit.
# Actual: it prints "applied" and exits with 0, and the subscriber lacks the row.
# Cause: internal/base/sqlconn/primary.go:62 gives the other hosts 1 s once any primary has answered, and internal/cli/wait.go:56
#   takes the LSN from that connection without its timeline. internal/cli/status/wait.go:77 reads the incarnation on another
#   connection, so an LSN of timeline 1 is compared with a position of timeline 2.
. "$(dirname "$0")/../lib.sh"
export PGCONNECT_TIMEOUT=10
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
start_replication_with_standby
fail_over_publisher
is_control || run_pg_ctl publisher start || fail_setup "restart the former primary"
query_promoted "INSERT INTO t VALUES (1)"
wait_for_subscriber 30 || fail_setup "replicate from the promoted standby: $(print_status)"

query_subscriber "BEGIN; LOCK t IN SHARE MODE; PREPARE TRANSACTION 'local_lock'" || fail_setup "lock table t"
query_promoted "INSERT INTO t VALUES (2)" || fail_setup "commit on the promoted standby"
POSTMASTER_PID=$(head -n 1 standby/postmaster.pid)
kill -STOP "$POSTMASTER_PID"
wait_for_subscriber 15 & WAIT_PID=$!
sleep 4
kill -CONT "$POSTMASTER_PID"
wait "$WAIT_PID"; EXIT_CODE=$?
echo "wait: exit code $EXIT_CODE: $(cut -c1-200 wait.log)"
if [ "$EXIT_CODE" -eq 0 ] && has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t WHERE id = 2" 0; then
  record_fault "wait exited with 0, but the subscriber lacks the row that was committed before it; the publisher is at $(query_promoted "SELECT pg_current_wal_lsn()")"
fi
exit_with_result
