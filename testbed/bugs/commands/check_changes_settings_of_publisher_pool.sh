#!/usr/bin/env bash
# Promise: K2 (check changes no server), I2 (others' transactions never change).
# Trigger: the publisher's DSN names the application's PgBouncer in transaction mode, and `pgfanout check` runs up to ten times
#   while the application writes. CONTROL=1 uses session mode.
# Expected: check refuses the pooler, and the application's statements succeed.
# Actual: search_path = pg_catalog stays on shared backends, so the application's INSERTs fail until the pooler closes those.
# Cause: refuseSharedBackend in internal/base/sqlconn/pooler.go accepts a pool if a second connection gets another backend than the first.
. "$(dirname "$0")/../lib.sh"
POOLER_PORT=$((BASE_PORT + 4)) POOL_MODE=transaction; is_control && POOL_MODE=session
start_servers
query_both "CREATE TABLE orders (id serial PRIMARY KEY)"
query_publisher "CREATE PUBLICATION p FOR TABLE orders"
echo '"postgres" ""' >users.txt
printf '%s\n' "[databases]" "postgres = host=127.0.0.1 port=$PUBLISHER_PORT" "[pgbouncer]" "listen_addr = 127.0.0.1" "listen_port = $POOLER_PORT" "unix_socket_dir =" \
  "auth_type = trust" "auth_file = users.txt" "pool_mode = $POOL_MODE" >pgbouncer.ini
"${PGBOUNCER:-pgbouncer}" -u postgres pgbouncer.ini >pgbouncer.log 2>&1 &
wait_until 10 has_result "$POOLER_PORT" "SELECT 1" 1 2>/dev/null || fail_setup "PgBouncer did not start"
printf '%s\n' "[publisher]" "dsn = \"$(format_dsn "$POOLER_PORT")\"" "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" 'data_directory = "relay"' \
  "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT")\"" >pgfanout.toml
echo "INSERT INTO orders SELECT FROM pg_sleep(random() / 1000)" >load.sql
"$PG_BIN/pgbench" -n -c 8 -T 60 -f load.sql "$(format_dsn "$POOLER_PORT")" >load.log 2>&1 &
wait_until 20 has_result "$PUBLISHER_PORT" "SELECT count(*) > 100 FROM orders" t || fail_setup "pgbench inserts no rows"
for run_count in $(seq 10); do
  "$PGFANOUT" check >check.log 2>&1
  if grep -m 1 "does not exist" load.log; then record_fault "the application's INSERT fails after $run_count runs of check"; break; fi
done
exit_with_result
