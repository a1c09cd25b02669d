#!/usr/bin/env bash
# Promise: D1 (a dropped constraint, column or table and a type change commit with their transaction's rows), P1.
# Trigger: the subscriber has the publisher's foreign key, as after pg_dump --schema-only. One transaction drops that key, and then
#   writes the referenced table, which has a CHECK constraint (or a partial or expression index). CONTROL=1 uses two transactions.
#   VARIANT=column drops the referencing column, table drops its table, and type converts the column to bigint.
# Expected: the subscriber follows.
# Actual: blocked permanently with repeated_error "canceling statement due to user request", without a cause or a remedy.
# Cause: dropping or rebuilding a foreign key takes ACCESS EXCLUSIVE on the referenced table. internal/apply/tablecache/tables.go reads a definition
#   on the entry's writer only if the entry has altered that table itself, so the control connection waits in pg_get_expr for the writer.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE users (id serial PRIMARY KEY, name text, age int CHECK (age >= 0))" "CREATE TABLE orders (id serial PRIMARY KEY, user_id int REFERENCES users)"
query_publisher "INSERT INTO users VALUES (1, 'before')" "INSERT INTO orders VALUES (1, 1)" "CREATE PUBLICATION p FOR TABLE users, orders" || fail_setup "schema"
start_replication
case ${VARIANT:-} in
  column) MIGRATION_SQL="ALTER TABLE orders DROP user_id" ;;
  table) MIGRATION_SQL="DROP TABLE orders" ;;
  type) MIGRATION_SQL="ALTER TABLE orders ALTER user_id TYPE bigint" ;;
  *) MIGRATION_SQL="ALTER TABLE orders DROP CONSTRAINT orders_user_id_fkey" ;;
esac
is_control && MIGRATION_SQL+="; COMMIT; BEGIN"
query_publisher "BEGIN; $MIGRATION_SQL; UPDATE users SET name = 'after'; COMMIT" || fail_setup "migration"
wait_for_subscriber 45 && has_result "$SUBSCRIBER_PORT" "SELECT name FROM users" after || record_fault "the migration has not arrived after 45 s: $(print_status)"
exit_with_result
