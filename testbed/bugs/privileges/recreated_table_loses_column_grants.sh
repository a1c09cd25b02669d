#!/usr/bin/env bash
# Promise: docs/schema-changes.md: a retired table with the subscriber's grants stays when the publisher uses its name again.
# Trigger: the subscriber's only grant on a table is a column grant. The publisher drops the table and creates it again. CONTROL=1 uses a table grant.
# Expected: the role can still read the table.
# Actual: the table is renamed, and the new one has no grant.
# Cause: the usage query in internal/apply/alter/tablenames.go reads relacl, but not attacl.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE item (id int PRIMARY KEY, amount int)" "CREATE PUBLICATION p FOR ALL TABLES" || fail_setup "schema"
start_replication
query_subscriber "CREATE ROLE reader" "GRANT SELECT $(is_control || echo '(id)') ON item TO reader" || fail_setup "grant"
query_publisher "DROP TABLE item" "CREATE TABLE item (id int PRIMARY KEY, amount int)" || fail_setup "DDL"
wait_for_subscriber 15 || record_fault "the subscription is not current: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT has_column_privilege('reader', 'item', 'id', 'SELECT')" t || record_fault "reader has lost SELECT on item.id"
exit_with_result
