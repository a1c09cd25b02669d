#!/usr/bin/env bash
# Promise: D3 ("all" follows plain indexes), P4 (only a real conflict stops).
# Trigger: schema_changes = "all", and a backlog with CREATE UNIQUE INDEX CONCURRENTLY and a later DROP INDEX. Afterwards the publisher
#   inserts a duplicate value. CONTROL=1 creates the index without CONCURRENTLY.
# Expected: the subscriber has no such index, and the row is applied.
# Actual: the index is built after its DROP was applied, and stays. The valid row is a duplicate key conflict.
# Cause: internal/apply/alter/schemastatements.go queues a CONCURRENTLY statement for internal/apply/monitor/concurrent.go, and later schema changes
#   read only the catalog, not that queue.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE customer (id int PRIMARY KEY, email text)"
set_up_publisher "INSERT INTO customer VALUES (1, 'a@example.com'); CREATE PUBLICATION p FOR TABLE customer"
SUBSCRIPTION_KEYS='schema_changes = "all"' start_replication
stop_applier
MODIFIER=CONCURRENTLY; is_control && MODIFIER=
set_up_publisher "CREATE UNIQUE INDEX $MODIFIER one_email ON customer (email)" "DROP INDEX one_email"
start_applier
wait_for_subscriber 40 || fail_setup backlog
wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pgfanout.pending_statements" 0
set_up_publisher "INSERT INTO customer VALUES (2, 'a@example.com')"
require_progress "SELECT id, email FROM customer ORDER BY id"
exit_with_result
