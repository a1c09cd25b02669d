#!/usr/bin/env bash
# Promise: S3 (the listed grants suffice), A4.
# Trigger: the subscriber's role has the documented grants. Both servers have an unpublished table with a serial column in another schema,
#   as after pg_dump --schema-only, and the publisher has used that sequence. CONTROL=1 leaves it unused.
# Expected: promote succeeds, as with 0.3.0.
# Actual: it exits with 1, "permission denied for schema hr", and the GRANT that it prints does not help.
# Cause: readLastValues in internal/cli/schemadiff/sequencevalues.go now selects the sequences of all tables, and FollowStandalone fails for them.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id serial PRIMARY KEY)" "CREATE SCHEMA hr" "CREATE TABLE hr.employees (id serial PRIMARY KEY)"
query_publisher "INSERT INTO orders DEFAULT VALUES" "CREATE PUBLICATION p FOR TABLE orders"
is_control || query_publisher "INSERT INTO hr.employees DEFAULT VALUES"
query_subscriber "CREATE ROLE pgfanout LOGIN" "CREATE SCHEMA pgfanout AUTHORIZATION pgfanout" "GRANT SET ON PARAMETER session_replication_role TO pgfanout" \
  "GRANT SELECT, INSERT, UPDATE, DELETE, TRUNCATE ON ALL TABLES IN SCHEMA public TO pgfanout" "GRANT SELECT, UPDATE ON ALL SEQUENCES IN SCHEMA public TO pgfanout"
SUBSCRIBER_DSN="host=127.0.0.1 port=$SUBSCRIBER_PORT user=pgfanout dbname=postgres"
write_config; start_relay; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
run_command promote s || {
  record_fault "promote refuses"
  query_subscriber "GRANT SELECT, UPDATE ON SEQUENCE hr.employees_id_seq TO pgfanout"
  run_command promote s || record_fault "promote still refuses after the printed GRANT"
}
exit_with_result
