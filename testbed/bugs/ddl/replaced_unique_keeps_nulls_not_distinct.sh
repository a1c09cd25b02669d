#!/usr/bin/env bash
# Promise: D1; docs/schema-changes.md: a constraint that is dropped or replaced is dropped on the subscriber; P4 (only a real conflict stops).
# Trigger: UNIQUE NULLS NOT DISTINCT is replaced by a plain UNIQUE in one statement, and a second NULL is inserted later.
#   CONTROL=1 drops and adds the constraint in separate transactions.
# Expected: the row is applied.
# Actual: the subscriber keeps NULLS NOT DISTINCT, and the valid row is a duplicate key conflict.
# Cause: internal/apply/ddl/index.go:54 (findEquivalent) compares only the columns and whether the index is enforced.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE customer (id int PRIMARY KEY, tax_number text, CONSTRAINT one_number UNIQUE NULLS NOT DISTINCT (tax_number))"
set_up_publisher "INSERT INTO customer VALUES (1, NULL); CREATE PUBLICATION p FOR TABLE customer"
start_replication
if is_control; then
  set_up_publisher "ALTER TABLE customer DROP CONSTRAINT one_number" "ALTER TABLE customer ADD CONSTRAINT one_number UNIQUE (tax_number)"
else
  set_up_publisher "ALTER TABLE customer DROP CONSTRAINT one_number, ADD CONSTRAINT one_number UNIQUE (tax_number)"
fi
set_up_publisher "INSERT INTO customer VALUES (2, NULL)"
require_progress "SELECT id, tax_number FROM customer ORDER BY id"
exit_with_result
