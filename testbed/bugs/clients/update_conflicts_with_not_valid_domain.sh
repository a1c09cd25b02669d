#!/usr/bin/env bash
# Promise: T2, T3, P4 (a false conflict).
# Trigger: both servers have a domain constraint that is NOT VALID, and an older row that violates it. The publisher updates another column of
#   that row. CONTROL=1 omits the constraint.
# Expected: the UPDATE applies, as the same statement does on the subscriber.
# Actual: a permanent conflict, "value for domain weight violates check constraint".
# Cause: internal/apply/target/statement.go (getAssignments) assigns every column, which checks the domain of an unchanged value.
. "$(dirname "$0")/../decoder/lib.sh"
start_servers
query_both "CREATE DOMAIN weight AS int" "CREATE TABLE orders (id int PRIMARY KEY, weight weight, note text)"
query_publisher "INSERT INTO orders VALUES (1, 0)" "CREATE PUBLICATION p FOR TABLE orders" || fail_setup "schema"
start_replication
is_control || query_both "ALTER DOMAIN weight ADD CHECK (VALUE > 0) NOT VALID"
query_publisher "UPDATE orders SET note = 'delivered'" || fail_setup "UPDATE"
require_equal "SELECT * FROM orders"
exit_with_result
