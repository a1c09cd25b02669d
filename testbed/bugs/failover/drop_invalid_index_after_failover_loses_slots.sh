#!/usr/bin/env bash
# Promise: P5, R1 and R11: a synchronous failover, and DDL just after it, lose no slot.
# Trigger: Fail over to a synchronous standby whose last restartpoint precedes the relay's first start. Before its first checkpoint, run DROP INDEX
#   CONCURRENTLY on an invalid index of an unpublished table. SIGSTOP of the checkpointer stands for a spread restartpoint.
# Expected: the subscription continues.
# Actual: all slots are lost, and the reason wrongly blames full_page_writes.
# Cause: internal/decode/catalog/summary.go:205 does not count a tail as unchanged if the prefix covers it, as in this UPDATE of pg_index that changes
#   no byte; observe.go:162 then returns ErrMissingTuple.
. "$(dirname "$0")/../lib.sh"
start_servers
start_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
set_up_publisher "ALTER SYSTEM SET synchronous_standby_names = 'standby'" "SELECT pg_reload_conf()" >/dev/null
query_both "CREATE TABLE t (id int PRIMARY KEY)"
set_up_publisher "CREATE PUBLICATION p FOR TABLE t" "CREATE TABLE unpublished (id int)" "INSERT INTO unpublished VALUES (1), (1)"
# The other indexes keep the invalid one off the page of pg_index that the relay's own tables change, and leave room on its page.
create_indexes() { for number in $(seq "$1" "$2"); do echo "CREATE INDEX filler_$number ON unpublished (id);"; done | set_up_publisher; }
create_indexes 1 60
query_publisher "CREATE UNIQUE INDEX CONCURRENTLY invalid_index ON unpublished (id)" 2>/dev/null
create_indexes 61 120
set_up_publisher "DROP INDEX filler_59, filler_60, filler_61, filler_62" "SELECT count(*) FROM pg_index" CHECKPOINT >/dev/null
PUBLISHER_DSN=$(format_hosts_dsn "$PUBLISHER_PORT" "$STANDBY_PORT"); start_configured_replication
set_up_publisher "INSERT INTO t VALUES (1)"; require_subscriber
checkpointer_pid=$(run_sql "$STANDBY_PORT" "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
kill -STOP "$checkpointer_pid"
run_pg_ctl publisher -m immediate stop; promote_standby "$STANDBY_PORT"; PUBLISHER_PORT=$STANDBY_PORT
is_control || set_up_publisher "DROP INDEX CONCURRENTLY invalid_index"
set_up_publisher "INSERT INTO t VALUES (2)"
kill -CONT "$checkpointer_pid"
wait_for_outcome
[ "$OUTCOME" = synchronized ] || record_fault "after a synchronous failover: $(print_status); relay: $(grep -m1 ERROR relay.log)"
exit_with_result
