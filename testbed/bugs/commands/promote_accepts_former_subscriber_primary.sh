#!/usr/bin/env bash
# Promise: R7 and A4: commands refuse a former primary, and a promoted subscriber has the last commit.
# Trigger: Promote a subscriber's standby that pgfanout cannot reach, while the old primary runs. Commit a row, and run pgfanout promote.
# Expected: it refuses while a host of the dsn is unreachable.
# Actual: it promotes the former primary without a warning and drops the slot, so the current primary never gets the row.
# Cause: internal/apply/failover/failover.go requires an answer of every host only while no relay answers.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; set_up_publisher "CREATE PUBLICATION p FOR TABLE t"
SUBSCRIBER_DSN=$(format_hosts_dsn "$SUBSCRIBER_PORT" "$PROXY_PORT"); start_configured_replication
start_standby standby "$STANDBY_PORT" "$SUBSCRIBER_PORT"
is_control && { start_socat_proxy "$PROXY_PORT" "$STANDBY_PORT"; stop_applier; }
promote_standby "$STANDBY_PORT"
is_control && start_applier
set_up_publisher "INSERT INTO t VALUES (1)"
if ! "$PGFANOUT" promote s --timeout 30s >promote.log 2>&1; then
  is_control && fail_setup "promote with both hosts reachable"
  echo "explicit refusal: $(cat promote.log)"; exit_with_result
fi
has_result "$STANDBY_PORT" "SELECT count(*) FROM t" 1 ||
  record_fault "\"$(cat promote.log)\", but the current primary lacks the row; remaining slots: $(query_publisher "SELECT count(*) FROM pgfanout.slots")"
exit_with_result
