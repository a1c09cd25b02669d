#!/usr/bin/env bash
# Promise: I2 (others' transactions never change); docs/configuration.md ("an applier refuses transaction mode").
# Trigger: the subscriber's DSN names a PgBouncer in transaction mode whose pool other clients use. The applier refuses it, and is stopped.
#   VARIANT=check runs only `pgfanout check` (K2: it changes no server). CONTROL=1 uses session mode.
# Expected: the other clients keep the database's settings.
# Actual: their transactions run as READ COMMITTED instead of SERIALIZABLE, without statement_timeout, and with row_security = off,
#   which makes each query under a policy fail. That lasts until the pooler closes the backend.
# Cause: internal/base/sqlconn/settings.go (buildSettingsScript) sets about 30 parameters for the session before
#   internal/apply/connection/pool.go (requireSessionPooling) tests the mode, and nothing resets them.
. "$(dirname "$0")/../lib.sh"
start_servers
POOLER_PORT=$((BASE_PORT + 4)) POOL_MODE=transaction; is_control && POOL_MODE=session
query_both "CREATE TABLE orders (id int PRIMARY KEY)"
set_up_publisher "CREATE PUBLICATION p FOR TABLE orders"
set_up_subscriber "ALTER DATABASE postgres SET default_transaction_isolation = serializable" "ALTER DATABASE postgres SET statement_timeout = '30s'"
echo '"postgres" ""' >users.txt
printf '%s\n' "[databases]" "postgres = host=127.0.0.1 port=$SUBSCRIBER_PORT" "[pgbouncer]" "listen_addr = 127.0.0.1" "listen_port = $POOLER_PORT" \
  "unix_socket_dir =" "auth_type = trust" "auth_file = users.txt" "pool_mode = $POOL_MODE" "default_pool_size = 30" >pgbouncer.ini
"${PGBOUNCER:-pgbouncer}" -u postgres pgbouncer.ini >pgbouncer.log 2>&1 &
wait_until 10 has_result "$POOLER_PORT" "SELECT 1" 1 2>/dev/null || fail_setup "PgBouncer did not start"
read_settings() { run_sql "$POOLER_PORT" "SHOW transaction_isolation" "SHOW statement_timeout" "SHOW row_security" | xargs; }
expected=$(read_settings)
if [ "${VARIANT:-}" = check ]; then
  start_applier() { "$PGFANOUT" check >check.log 2>&1; echo "pgfanout check: exit code $?"; }
  SUBSCRIBER_PORT=$POOLER_PORT start_processes
else
  SUBSCRIBER_PORT=$POOLER_PORT start_processes
  wait_until 30 is_current_or_stopped || fail_setup "the subscription is neither current nor stopped"
  print_status
  stop_applier
fi
sleep 1
actual=$(read_settings)
[ "$actual" = "$expected" ] || record_fault "settings of another client: expected [$expected], actual [$actual]"
exit_with_result
