#!/usr/bin/env bash
# Promise: I2, C4: the publisher's writes are never delayed by more than a second; a copy yields to DDL, also if its relay is paused.
# Trigger: a relay that reaches the publisher by a Unix socket is paused for a minute during a copy, and then ALTER TABLE runs.
#   CONTROL=1 runs it after 5 s of the pause.
# Expected: the copy's backend is terminated, and writes continue. Actual: the DDL and every write to the table wait until the relay resumes.
# Cause: the server-side guard sends a message in each iteration (internal/publisher/guard.go:28). Once the socket's buffer is full, it blocks in
#   ClientWrite and terminates nothing. A TCP buffer is larger, so it takes longer to fill.
. "$(dirname "$0")/../lib.sh"
start_server publisher "$PUBLISHER_PORT" "unix_socket_directories='$WORK_DIRECTORY'"; start_server subscriber "$SUBSCRIBER_PORT"
query_both "CREATE TABLE t (id int PRIMARY KEY, value text)"
query_publisher "INSERT INTO t SELECT i, repeat('x', 500) FROM generate_series(1, 200000) i" "CREATE PUBLICATION p FOR TABLE t"
SUBSCRIPTION_KEYS=$'max_copy_rate = "4MiB"\nmax_copy_connections = 1' print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" |
  sed "s|host=127.0.0.1 port=$PUBLISHER_PORT|host=$WORK_DIRECTORY port=$PUBLISHER_PORT|" >pgfanout.toml
start_relay relay1; start_applier
has_copy_lock() { has_result "$PUBLISHER_PORT" "SELECT EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE relation = 't'::regclass AND query LIKE 'COPY%')" t; }
pause_in_range() {
  has_copy_lock || return 1
  kill -STOP "${RELAY_PIDS[relay1]}"; sleep 0.2
  has_copy_lock || { kill -CONT "${RELAY_PIDS[relay1]}"; return 1; }
}
wait_until 40 pause_in_range || fail_setup "no range is being read"
is_guard_blocked() { has_result "$PUBLISHER_PORT" "SELECT count(*) FROM pg_stat_activity WHERE query LIKE 'DO %' AND wait_event = 'ClientWrite'" 1; }
paused_at=$SECONDS
if is_control; then sleep 5; else wait_until 70 is_guard_blocked; fi
echo "ALTER TABLE after a pause of $((SECONDS - paused_at)) s"
query_publisher "ALTER TABLE t ADD COLUMN note text" >/dev/null 2>&1 &
sleep 3
query_publisher "SET lock_timeout = '10s'" "INSERT INTO t (id) VALUES (0)" || record_fault "an INSERT on the publisher has waited for 10 s"
exit_with_result
