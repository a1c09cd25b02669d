#!/usr/bin/env bash
# Promise: K6 (verify --schema prints runnable SQL, which "also creates the functions, extensions and roles that those need").
# Trigger: the procedure "Promoting a subscriber" for a table whose index uses a text search configuration of a user.
# Expected: the script runs, and leaves no difference.
# Actual: it fails, because that configuration does not exist. Likewise, a domain's default precedes the creation of its sequence.
# Cause: internal/cli/schemadiff/requirement.go (requirementsSQL) follows pg_depend only to functions and extensions.
. "$(dirname "$0")/lib.sh"
start_servers
configuration=public.names; is_control && configuration=simple
query_publisher "CREATE TEXT SEARCH CONFIGURATION names (COPY = simple)" "CREATE TABLE contacts (id int PRIMARY KEY, name text)" \
  "CREATE INDEX ON contacts USING gin (to_tsvector('$configuration', name))" "CREATE PUBLICATION p FOR TABLE contacts"
start_replication
"$PGFANOUT" verify s --schema >missing.sql || query_subscriber <missing.sql || record_fault "the script fails"
run_command verify s --schema || record_fault "the schema still differs"
exit_with_result
