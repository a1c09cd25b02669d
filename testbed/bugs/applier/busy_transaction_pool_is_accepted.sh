#!/usr/bin/env bash
# Promise: F3 (a pooler in transaction mode is refused), I2 (others' transactions never change).
# Trigger: the subscriber's DSN names a PgBouncer in transaction mode while an application uses its pool.
#   VARIANT=round_robin has an idle pool with server_round_robin = 1 instead. CONTROL=1 uses session mode.
# Expected: the applier stops with connection_pool, and the pool's other clients keep their settings.
# Actual: its session settings stay on the shared backends. With session_replication_role = replica, the application's
#   foreign keys and triggers are silently disabled, also after the applier has exited.
. "$(dirname "$0")/../lib.sh"
POOLER_PORT=$((BASE_PORT + 4)) POOL_SIZE=10 IS_ROUND_ROBIN=0 POOL_MODE=transaction; is_control && POOL_MODE=session
[ "${VARIANT:-}" = round_robin ] && ! is_control && IS_ROUND_ROBIN=1
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY)"
query_publisher "INSERT INTO orders VALUES (1)" "CREATE PUBLICATION p FOR TABLE orders"
query_subscriber "CREATE TABLE account (id int PRIMARY KEY)" "CREATE TABLE booking (account_id int REFERENCES account)" "CREATE TABLE observed (settings text)"
echo '"postgres" ""' >users.txt
printf '%s\n' "[databases]" "postgres = host=127.0.0.1 port=$SUBSCRIBER_PORT" "[pgbouncer]" "listen_addr = 127.0.0.1" "listen_port = $POOLER_PORT" "unix_socket_dir =" \
  "auth_type = trust" "auth_file = users.txt" "pool_mode = $POOL_MODE" "default_pool_size = $POOL_SIZE" "server_round_robin = $IS_ROUND_ROBIN" >pgbouncer.ini
"${PGBOUNCER:-pgbouncer}" -u postgres pgbouncer.ini >pgbouncer.log 2>&1 &
wait_until 10 has_result "$POOLER_PORT" "SELECT 1" 1 2>/dev/null || fail_setup "PgBouncer did not start"
echo "SELECT pg_sleep(random() / 1000)" >load.sql
cat >probe.sql <<'SQL'
DO $$BEGIN
  PERFORM pg_sleep(0.3);
  INSERT INTO public.observed VALUES (concat_ws('/', current_setting('session_replication_role'), current_setting('row_security')));
  BEGIN INSERT INTO public.booking VALUES (1); EXCEPTION WHEN foreign_key_violation THEN END;
END$$
SQL
probe_all_backends() { "$PG_BIN/pgbench" -n -c "$POOL_SIZE" -t 1 -f probe.sql "$(format_dsn "$POOLER_PORT")" >probe.log 2>&1 || fail_setup "probe.sql"; }
probe_all_backends
is_control || [ "$IS_ROUND_ROBIN" = 1 ] || { "$PG_BIN/pgbench" -n -c 8 -T 60 -f load.sql "$(format_dsn "$POOLER_PORT")" >load.log 2>&1 & }
wait_for_subscriber() { :; }
SUBSCRIBER_PORT=$POOLER_PORT start_replication
has_retried_or_finished() { [ "$(grep -c 'login attempt' pgbouncer.log)" -ge 40 ] || has_state streaming 2>/dev/null; }
wait_until 15 has_retried_or_finished
print_status
stop_applier
probe_all_backends
has_result "$SUBSCRIBER_PORT" "SELECT DISTINCT * FROM observed" origin/on ||
  record_fault "session_replication_role/row_security of other clients: expected origin/on, actual $(query_subscriber "SELECT DISTINCT * FROM observed" | xargs)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM booking" 0 ||
  record_fault "other clients have committed $(query_subscriber "SELECT count(*) FROM booking") rows that violate their foreign key"
exit_with_result
