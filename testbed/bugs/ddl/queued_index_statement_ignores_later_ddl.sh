#!/usr/bin/env bash
# Promise: D1, D3 (renames and dropped unique indexes follow; "all" follows plain indexes), P1.
# Trigger: with schema_changes = "all", DDL follows CREATE or DROP INDEX CONCURRENTLY before the applier has run its queued statement.
#   Default: a key is converted to bigint without a rewrite (new column, concurrent unique index, exchange of the two column names).
#   VARIANT=index_rename: the index is renamed, and dropped much later.
#   VARIANT=table_rename: the table is renamed.
#   VARIANT=recreate: DROP INDEX CONCURRENTLY is followed by a plain CREATE INDEX.
#   CONTROL=1 lets the queued statement finish before the later DDL.
# Expected: the subscriber has the publisher's indexes and rows.
# Actual: the unique index is built on the other column, or under its former name, and rejects valid rows (conflict).
#   In the last two variants the index is silently missing.
# Cause: pgfanout.pending_statements stores SQL with the names of that time (internal/apply/ddl/index.go, addIndexes and dropIndexes).
#   Only a DROP of an index of the same name changes the queue.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE orders (id int PRIMARY KEY, new_id bigint NOT NULL, note text)" "INSERT INTO orders VALUES (1, 1), (2, 2)" \
  "CREATE PUBLICATION p FOR TABLE orders" || fail_setup "schema"
SUBSCRIPTION_KEYS='schema_changes = "all"' start_replication
query_publisher "CREATE INDEX note_index ON orders (note)" && wait_for_subscriber 30 || fail_setup "plain index"
TABLE=orders CONCURRENT_SQL="CREATE UNIQUE INDEX CONCURRENTLY new_index ON orders (new_id)"
case ${VARIANT:-} in
  index_rename) LATER_SQL="ALTER INDEX new_index RENAME TO final_index" FINAL_SQL="DROP INDEX final_index; INSERT INTO orders VALUES (3, 1)" ;;
  table_rename) TABLE=purchases LATER_SQL="ALTER TABLE orders RENAME TO purchases" FINAL_SQL="INSERT INTO purchases VALUES (3, 3)" ;;
  recreate) CONCURRENT_SQL="DROP INDEX CONCURRENTLY note_index" LATER_SQL="CREATE INDEX note_index ON orders (note)" FINAL_SQL="INSERT INTO orders VALUES (3, 3)" ;;
  *) LATER_SQL="ALTER TABLE orders RENAME id TO old_id; ALTER TABLE orders RENAME new_id TO id; ALTER TABLE orders RENAME old_id TO new_id;
       ALTER TABLE orders DROP CONSTRAINT orders_pkey; ALTER INDEX new_index RENAME TO orders_pkey; ALTER TABLE orders ADD PRIMARY KEY USING INDEX orders_pkey"
     FINAL_SQL="INSERT INTO orders (id, new_id) VALUES (3, 0), (4, 0)" ;;
esac
wait_for_index_statements() { wait_for_subscriber 30 && wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pgfanout.pending_statements" 0; }

is_control || stop_applier # a backlog makes the order deterministic; the queue is polled once a second
query_publisher "$CONCURRENT_SQL" || fail_setup "concurrent statement"
if is_control; then wait_for_index_statements || fail_setup "queued statement"; fi
query_publisher "$LATER_SQL" || fail_setup "later DDL"
is_control || start_applier
wait_for_index_statements || record_fault "the DDL has not arrived: $(print_status)"
query_publisher "$FINAL_SQL" || fail_setup "final statements"
wait_for_subscriber 20 || record_fault "the subscription is not current: $(print_status)"
INDEX_SQL="SELECT string_agg(DISTINCT pg_get_indexdef(indexrelid, 1, true) || ':' || indisunique, ' ') FROM pg_index WHERE indrelid = '$TABLE'::regclass"
EXPECTED=$(query_publisher "$INDEX_SQL") ACTUAL=$(query_subscriber "$INDEX_SQL")
[ "$EXPECTED" = "$ACTUAL" ] || record_fault "indexes (column:is_unique): expected [$EXPECTED], actual [$ACTUAL]"
exit_with_result
