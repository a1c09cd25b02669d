#!/usr/bin/env bash
# Promise: A4, A5 (the listed refusals concern the slice), K6.
# Trigger: a transaction on the publisher has run TRUNCATE ... RESTART IDENTITY on an unpublished table. CONTROL=1 omits it.
# Expected: `verify --schema` and `promote` succeed, as with 0.3.0.
# Actual: both fail with "canceling statement due to lock timeout", which names no object, for as long as that transaction lasts.
# Cause: readLastValues in internal/cli/schemadiff/sequencevalues.go now calls pg_sequence_last_value for every sequence of the database.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id serial PRIMARY KEY)" "CREATE TABLE imports (id serial PRIMARY KEY)"
query_publisher "INSERT INTO orders DEFAULT VALUES" "CREATE PUBLICATION p FOR TABLE orders"
start_replication
is_control || query_publisher "BEGIN; TRUNCATE imports RESTART IDENTITY; PREPARE TRANSACTION 'import'"
run_command verify s --schema || record_fault "verify --schema fails"
run_command promote s || record_fault "promote refuses"
exit_with_result
