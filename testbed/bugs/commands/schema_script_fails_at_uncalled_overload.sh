#!/usr/bin/env bash
# Promise: K6, A4: verify --schema prints runnable SQL, after which promote succeeds.
# Trigger: a default's function calls format_code(int), which has an overload for the row type of an unpublished table. The subscriber has both called functions.
#   With VARIANT=builtin it calls only the built-in lower(), and an unrelated schema has a lower() for its own enum. CONTROL=1 omits the overload.
# Expected: the script runs, promote succeeds, and an INSERT gets the default.
# Actual: the script fails with "type does not exist", and promote refuses because a function is missing that nothing calls.
# Cause: listCallees (cli/schemadiff) requires every function of that name, and requirementsSQL omits the types of a signature.
. "$(dirname "$0")/../lib.sh"
start_servers
if [ "${VARIANT:-}" = builtin ]; then
  call="lower('P1')"
  overload_sql="CREATE SCHEMA report; CREATE TYPE report.grade AS ENUM ('A'); CREATE FUNCTION report.lower(report.grade) RETURNS text RETURN lower(\$1::text)"
else
  call="format_code(1)"
  overload_sql="CREATE TABLE invoice (id int); CREATE FUNCTION format_code(invoice) RETURNS text RETURN 'i' || \$1.id"
  query_both "CREATE FUNCTION format_code(int) RETURNS text RETURN 'p' || \$1"
fi
query_both "CREATE FUNCTION get_code() RETURNS text LANGUAGE plpgsql AS \$\$ BEGIN RETURN $call; END \$\$"
is_control || query_publisher "$overload_sql" || fail_setup overload
query_publisher "CREATE TABLE parcel (id serial PRIMARY KEY, code text DEFAULT get_code()); CREATE PUBLICATION p FOR TABLE parcel" || fail_setup schema
start_replication
"$PGFANOUT" verify s --schema >missing.sql || query_subscriber <missing.sql || record_fault "the script failed"
"$PGFANOUT" promote s || record_fault "promote failed"
has_result "$SUBSCRIBER_PORT" "INSERT INTO parcel DEFAULT VALUES RETURNING code" p1 || record_fault "the INSERT did not get the default"
exit_with_result
