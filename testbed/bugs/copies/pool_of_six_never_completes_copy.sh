#!/usr/bin/env bash
# Promise: F3 (a session pooler works with 6 connections for each applier).
# Trigger: the first copy of a table of 100 rows, through PgBouncer in session mode with default_pool_size = 6 and no other
#   client. CONTROL=1 uses a pool of 20. PGBOUNCER names the binary if it is not in PATH.
# Expected: the copy completes.
# Actual: every attempt ends with the failure connection_pool, whose remedy is a pool of 6.
# Cause: internal/apply/connection/connect.go adapts to an exhausted pool by the number of writers only, so the staging connections
#   (internal/apply/direct/staging.go, :136), each with the spare one of pool.go:67, exhaust the pool again at each attempt.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE docks (id int PRIMARY KEY, reserved_count int)"
query_publisher "CREATE PUBLICATION p FOR TABLE docks" "INSERT INTO docks SELECT id, 0 FROM generate_series(1, 100) id"
POOL_SIZE=6; is_control && POOL_SIZE=20
echo '"postgres" ""' >users.txt
printf '%s\n' "[databases]" "postgres = host=127.0.0.1 port=$SUBSCRIBER_PORT" "[pgbouncer]" listen_addr=127.0.0.1 "listen_port=$PROXY_PORT" unix_socket_dir= \
  auth_type=trust auth_file=users.txt pool_mode=session "default_pool_size=$POOL_SIZE" >pgbouncer.ini
"${PGBOUNCER:-pgbouncer}" -u postgres pgbouncer.ini >pgbouncer.log 2>&1 &
wait_until 10 has_result "$PROXY_PORT" "SELECT 1" 1 2>/dev/null || fail_setup "start PgBouncer"
printf '%s\n' "[publisher]" "dsn = \"$(format_dsn "$PUBLISHER_PORT")\"" "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" \
  'data_directory = "relay"' "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$(format_dsn "$PROXY_PORT")\"" >pgfanout.toml
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
start_applier
wait_for_subscriber 60 || record_fault "no copy after 60 s and $(grep -c 'staging tables' applier.log) attempts: $(print_status)"
exit_with_result
