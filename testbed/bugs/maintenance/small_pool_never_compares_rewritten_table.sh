#!/usr/bin/env bash
# Promise: F3, D10, I1 (a session pooler works with 6 connections; a local TRUNCATE blocks; a stall says why in 10 s).
# Trigger: the subscriber rewrites a table, with a PgBouncer pool of 6. VARIANT=truncate truncates it first. CONTROL=1 uses a pool of 20.
# Expected: wait succeeds within 15 s; after TRUNCATE it does not succeed without the rows.
# Actual: wait fails for 27 s while the state is streaming. It then succeeds, after TRUNCATE with 1 of 100 rows, and the table is never compared.
# Cause: rewriteVerifier.verifyTables (internal/apply/rewritecheck.go) needs a seventh connection, and its failures are only logged.
. "$(dirname "$0")/../lib.sh"
POOLER_PORT=$((BASE_PORT + 5))
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY)"
query_publisher "CREATE PUBLICATION p FOR TABLE item" "INSERT INTO item SELECT generate_series(1, 100)" || fail_setup "publication"
POOL_SIZE=6; is_control && POOL_SIZE=20
echo '"postgres" ""' >users.txt
printf '%s\n' "[databases]" "postgres = host=127.0.0.1 port=$SUBSCRIBER_PORT" "[pgbouncer]" listen_addr=127.0.0.1 "listen_port=$POOLER_PORT" unix_socket_dir= \
  auth_type=trust auth_file=users.txt pool_mode=session "default_pool_size=$POOL_SIZE" >pgbouncer.ini
"${PGBOUNCER:-pgbouncer}" -u postgres pgbouncer.ini >pgbouncer.log 2>&1 &
wait_until 10 has_result "$POOLER_PORT" "SELECT 1" 1 2>/dev/null || fail_setup "start PgBouncer"
SUBSCRIBER_PORT=$POOLER_PORT start_replication
sleep 2
STATEMENT="ALTER TABLE item ADD weight float8 DEFAULT random()"
if [ "${VARIANT:-}" = truncate ]; then
  query_subscriber "TRUNCATE item; INSERT INTO item VALUES (1); $STATEMENT" || fail_setup "TRUNCATE"
  if wait_for_subscriber 45 && ! has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM item" 100; then record_fault "wait succeeds with 1 of 100 rows: $(print_status)"; fi
else
  query_subscriber "$STATEMENT" || fail_setup "rewrite"
  wait_for_subscriber 15 || record_fault "wait fails after a rewrite of 100 rows: $(cat wait.log) $(print_status)"
fi
exit_with_result
