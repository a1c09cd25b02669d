#!/bin/bash
# Promise: A5 (promote refuses a schema difference that affects writes); the script of verify --schema creates what a default needs.
# Trigger: a default's function calls round(double precision, integer), a user's overload in a schema of the database's search_path.
#   CONTROL=1 gives it a name that no built-in function has. VARIANT=role and VARIANT=server set the search_path there.
# Expected: after the script, the default works on the subscriber, or verify --schema still reports a difference.
# Actual: verify --schema reports no difference, and each INSERT that uses the default fails.
# Cause: listCallees (cli/schemadiff/namedfunctions.go) omits the overloads of a built-in name outside listLikelyNamespaces, which ignores that search_path.
. "$(dirname "$0")/../lib.sh"
case ${VARIANT:-} in
  server) start_servers "search_path='public, Util'" ;;
  role) start_servers; query_both "ALTER ROLE postgres SET search_path = public, util" ;;
  *) start_servers; query_both "ALTER DATABASE postgres SET search_path = public, util" ;;
esac
function_name=round
! is_control || function_name=round_float
query_both "CREATE TABLE item (id int PRIMARY KEY, score numeric)" "CREATE SCHEMA util"
query_publisher "CREATE FUNCTION util.$function_name(float8, int) RETURNS numeric LANGUAGE sql AS 'SELECT round(\$1::numeric, \$2)'" \
  "CREATE FUNCTION compute_score() RETURNS numeric LANGUAGE plpgsql AS 'BEGIN RETURN $function_name(random(), 2); END'" \
  "ALTER TABLE item ALTER score SET DEFAULT compute_score()" "INSERT INTO item VALUES (1)" "CREATE PUBLICATION p FOR TABLE item" || fail_setup "schema"
start_replication
"$PGFANOUT" verify s --schema >schema.sql
query_subscriber <schema.sql || record_fault "the script failed"
if "$PGFANOUT" verify s --schema; then
  query_subscriber "INSERT INTO item VALUES (2)" || record_fault "the schema has no difference, but the default fails"
fi
exit_with_result
