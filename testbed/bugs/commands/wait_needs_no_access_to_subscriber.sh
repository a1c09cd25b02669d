#!/usr/bin/env bash
# Promise: K4; docs/commands.md lists only the relays and the publisher as the connections that `wait` needs.
# Trigger: on the machine of `wait`, the subscription's dsn leads to no server, an unprivileged role, an unrelated database,
#   or an unused copy of the subscriber, as the local dsn of another machine does. CONTROL=1 keeps the applier's file.
# Expected: `wait` succeeds. This guards the fix of wait_accepts_applier_of_former_database.sh.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id serial PRIMARY KEY)" "CREATE ROLE visitor LOGIN"; query_publisher "CREATE PUBLICATION p FOR TABLE orders"
start_replication
create_base_backup "$SUBSCRIBER_PORT" unused "$BUILTIN_PORT"
run_pg_ctl unused start || fail_setup "start the copy"
# check_wait DSN_SUFFIX [KEY]
check_wait() {
  { sed "s/\(port=$SUBSCRIBER_PORT .*\)\"/\1 $1\"/" pgfanout.toml; echo "${2:-}"; } >operator.toml
  ! is_control || cp pgfanout.toml operator.toml
  query_publisher "INSERT INTO orders DEFAULT VALUES"
  run_command wait --timeout 60s --config operator.toml || record_fault "wait fails with $*"
}
check_wait "port=$((BASE_PORT + 9))"
check_wait user=visitor
check_wait dbname=template1
check_wait "port=$BUILTIN_PORT" 'machine = "warehouse.invalid"'
exit_with_result
