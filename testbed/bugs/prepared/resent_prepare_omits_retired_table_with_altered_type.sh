#!/usr/bin/env bash
# Promise: P3: a transaction that is prepared again keeps the tables of its PREPARE.
# Trigger: while a transaction is in doubt, one of its tables leaves the publication, and an enum of only that table has a label renamed.
#   The copy of its other table then prepares it again. CONTROL=1 omits the rename.
# Expected: the retired table has the transaction's row.
# Actual: it lacks the row, and wait exits with 0.
# Cause: buildDepartedTarget in internal/publication/departure.go cannot tell which version of the type the subscriber has, and omits the table.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TYPE state AS ENUM ('open'); CREATE TABLE t (id int PRIMARY KEY, state state); CREATE TABLE other (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t"
start_replication
query_publisher "BEGIN; INSERT INTO t VALUES (1, 'open'); INSERT INTO other VALUES (1); PREPARE TRANSACTION 'payment'" "ALTER PUBLICATION p DROP TABLE t"
is_control || query_publisher "ALTER TYPE state RENAME VALUE 'open' TO 'former'"
query_publisher "ALTER PUBLICATION p ADD TABLE other"
wait_for_subscriber 30 || fail_setup "copy of table other"
query_publisher "COMMIT PREPARED 'payment'"
wait_for_subscriber 20 || record_fault "the subscription has stopped: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 1 || record_fault "the retired table lacks the row"
exit_with_result
