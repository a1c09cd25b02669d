#!/usr/bin/env bash
# Promise: R7, R9 and I1: the applier uses the primary with the highest timeline, and checks the subscriber again for each wait.
# Trigger: Promote a subscriber's standby while the old primary runs; both are reachable. Commit a row, and run wait.
# Expected: wait exits with 0 only once the promoted server has the row.
# Actual: for up to 3 s it exits with 0 for rows that only the former primary has.
# Cause: internal/apply/failover/failover.go compares the hosts on a timer, and not in the check that a wait requests.
# VARIANT=slow_recovery locks the positions on the promoted server for 4 s. The applier had completed the comparison of the hosts
#   by then, but still reported the position of the former primary.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; set_up_publisher "CREATE PUBLICATION p FOR TABLE t"
ports=("$SUBSCRIBER_PORT" $(seq $((BASE_PORT + 11)) $((BASE_PORT + 14)))) names=(subscriber standby{1..4})
SUBSCRIBER_DSN="host=127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1 port=$(IFS=,; echo "${ports[*]}") user=postgres dbname=postgres"
start_configured_replication
# An attempt misses if the applier's periodic comparison of the hosts falls between the promotion and the end of wait.
for attempt in 1 2 3 4; do
  start_standby "${names[attempt]}" "${ports[attempt]}" "${ports[attempt - 1]}"
  is_control && run_pg_ctl "${names[attempt - 1]}" stop
  promote_standby "${ports[attempt]}"
  if [ "${VARIANT:-}" = slow_recovery ]; then
    run_sql "${ports[attempt]}" BEGIN "LOCK pgfanout.positions" "SELECT pg_sleep(4)" COMMIT >/dev/null &
  fi
  set_up_publisher "INSERT INTO t VALUES ($attempt)"
  if wait_for_subscriber 20 && has_result "${ports[attempt]}" "SELECT count(*) FROM t WHERE id = $attempt" 0; then
    record_fault "attempt $attempt: wait exited with 0, but the reachable primary with the highest timeline lacks the row"; break
  fi
  is_control && break
  run_pg_ctl "${names[attempt - 1]}" -m immediate stop; require_subscriber
done
exit_with_result
