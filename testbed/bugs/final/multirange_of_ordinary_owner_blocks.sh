#!/usr/bin/env bash
# Promise: P1: commits reach a subscriber that has the publisher's schema.
# Trigger: Insert a user-defined multirange of a text domain with a CHECK function into a table of an ordinary owner. CONTROL=1 leaves the objects to the superuser.
# Expected: the row arrives, as with 0.3.0.
# Actual: blocked with "permission denied for schema pgfanout"; check exits with 0.
# Cause: the guard for mayMergeRanges in internal/apply/target/statement.go names pgfanout.raise_failure in a statement that runs as the owner of the table.
. "$(dirname "$0")/../lib.sh"
start_servers
owner_name=app; is_control && owner_name=postgres
query_both "CREATE ROLE app; GRANT ALL ON SCHEMA public TO app; SET ROLE $owner_name;
  CREATE FUNCTION is_region(text) RETURNS boolean LANGUAGE sql AS 'SELECT length(\$1) = 2';
  CREATE DOMAIN region AS text CHECK (is_region(VALUE)); CREATE TYPE region_range AS RANGE (subtype = region);
  CREATE TABLE depot (id int PRIMARY KEY, regions region_multirange)"
query_publisher "CREATE PUBLICATION p FOR TABLE depot" || fail_setup "CREATE PUBLICATION"
start_replication
query_publisher "INSERT INTO depot VALUES (1, '{[eu,us]}')" || fail_setup INSERT
wait_for_subscriber 6 || record_fault "$(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT regions FROM depot" '{[eu,us]}' || record_fault "the subscriber lacks row 1"
exit_with_result
