#!/usr/bin/env bash
# Promise: F3 (a session pooler works with 6 connections for each applier), K9.
# Trigger: resync --table (VARIANT=add: a table enters the publication) through PgBouncer in session mode, with default_pool_size = 7
#   and no other client. CONTROL=1 uses a pool of 20; one of 6 works too.
# Expected: the copy completes, if necessary with a paused stream.
# Actual: blocked permanently with the failure connection_pool, whose remedy is a pool of 6.
# Cause: with 7 connections the pool is exhausted in a worker of copier.Load. internal/apply/copier/staging.go (wrapError)
#   discards the poolError, so internal/apply/session.go no longer finds sqlconn.ErrPoolExhausted in it, and does not pause the stream.
. "$(dirname "$0")/../lib.sh"
POOLER_PORT=$((BASE_PORT + 5))
start_servers
query_both "CREATE TABLE docks (id int PRIMARY KEY, reserved_count int)" "CREATE TABLE gates (id int PRIMARY KEY)"
query_publisher "CREATE PUBLICATION p FOR TABLE docks" "INSERT INTO docks SELECT id, 0 FROM generate_series(1, 100) id" "INSERT INTO gates VALUES (1)" || fail_setup "schema"
POOL_SIZE=7; is_control && POOL_SIZE=20
echo '"postgres" ""' >users.txt
printf '%s\n' "[databases]" "postgres = host=127.0.0.1 port=$SUBSCRIBER_PORT" "[pgbouncer]" listen_addr=127.0.0.1 "listen_port=$POOLER_PORT" unix_socket_dir= \
  auth_type=trust auth_file=users.txt pool_mode=session "default_pool_size=$POOL_SIZE" >pgbouncer.ini
"${PGBOUNCER:-pgbouncer}" -u postgres pgbouncer.ini >pgbouncer.log 2>&1 &
wait_until 10 has_result "$POOLER_PORT" "SELECT 1" 1 2>/dev/null || fail_setup "start PgBouncer"
printf '%s\n' "[publisher]" "dsn = \"$(format_dsn "$PUBLISHER_PORT")\"" "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" \
  'data_directory = "relay"' "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$(format_dsn "$POOLER_PORT")\"" >pgfanout.toml
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
start_applier
wait_for_subscriber 45 || fail_setup "initial copy"
if [ "${VARIANT:-}" = add ]; then query_publisher "ALTER PUBLICATION p ADD TABLE gates"; else
"$PGFANOUT" resync s --table docks >resync.log 2>&1 || fail_setup "resync --table"
fi
query_publisher "UPDATE docks SET reserved_count = 1" || fail_setup "UPDATE"
wait_for_subscriber 60 && has_result "$SUBSCRIBER_PORT" "SELECT sum(reserved_count) FROM docks" 100 ||
  record_fault "no copy after 60 s and $(grep -c 'level=ERROR' applier.log) attempts: $(print_status)"
exit_with_result
