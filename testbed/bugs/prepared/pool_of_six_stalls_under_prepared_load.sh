#!/usr/bin/env bash
# Promise: F3 (a session pooler works with 6 connections for each applier).
# Trigger: 50 two-phase transactions a second, through PgBouncer in session mode with default_pool_size = 6 and no other client.
#   CONTROL=1 uses a pool of 7.
# Expected: the applier streams with fewer connections.
# Actual: every 6 s its session ends as blocked with connection_pool, whose remedy is a pool of 6.
# Cause: minWriterCount (internal/apply/connection/pool.go), the other connections of a session and the spare one of connectWithinPool need 7.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE payment (id uuid PRIMARY KEY DEFAULT gen_random_uuid())"; query_publisher "CREATE PUBLICATION p FOR TABLE payment"
pool_port=$((BASE_PORT + 5)) pool_size=6
! is_control || pool_size=7
echo '"postgres" ""' >users.txt
printf '%s\n' "[databases]" "postgres = host=127.0.0.1 port=$SUBSCRIBER_PORT" "[pgbouncer]" listen_addr=127.0.0.1 "listen_port=$pool_port" unix_socket_dir= \
  auth_type=trust auth_file=users.txt pool_mode=session "default_pool_size=$pool_size" >pgbouncer.ini
"${PGBOUNCER:-pgbouncer}" -u postgres pgbouncer.ini >pgbouncer.log 2>&1 &
wait_until 10 has_result "$pool_port" "SELECT 1" 1 2>/dev/null || fail_setup "start PgBouncer"
SUBSCRIBER_PORT=$pool_port start_replication
printf '%s\n' '\set number random(1, 1000000000000)' 'BEGIN;' 'INSERT INTO payment DEFAULT VALUES;' "PREPARE TRANSACTION 'payment:number';" \
  'INSERT INTO payment DEFAULT VALUES;' '\sleep 20 ms' "COMMIT PREPARED 'payment:number';" >load.sql
"$PG_BIN/pgbench" -n -c 4 -R 50 -t 350 -f load.sql "$(format_dsn "$PUBLISHER_PORT")" >pgbench.log 2>&1 || fail_setup pgbench
wait_until 120 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM payment" 2800 || record_fault "the subscriber lacks rows: $(print_status)"
stop_count=$(grep -c 'state=blocked.*connection pool' applier.log)
[ "$stop_count" -lt 2 ] || record_fault "the applier was blocked $stop_count times with pool_size=$pool_size"
exit_with_result
