#!/usr/bin/env bash
# Promise: K6: verify --schema prints runnable SQL, which creates what a required function calls.
# Trigger: a default's function calls a procedure of an ordinary role. With VARIANT=type it calls a function that returns a composite type
#   which no published column has. CONTROL=1 calls a function that returns void.
# Expected: the script runs, promote succeeds, and an INSERT gets the default.
# Actual: the script fails with "is not a function" or "type does not exist", so its grants never run, and promote refuses.
# Cause: requirementsSQL (cli/schemadiff) names every routine "function", which ALTER and GRANT reject for a procedure, and omits the types of a signature.
. "$(dirname "$0")/../lib.sh"
start_servers
is_control && VARIANT=control
call="PERFORM check_quota()"
case ${VARIANT:-procedure} in
  procedure) call="CALL check_quota()" routine_sql="CREATE PROCEDURE check_quota() LANGUAGE plpgsql AS 'BEGIN END'" ;;
  type) routine_sql="CREATE TYPE quota AS (used int, total int); CREATE FUNCTION check_quota() RETURNS quota LANGUAGE sql AS 'SELECT 1, 2'" ;;
  control) routine_sql="CREATE FUNCTION check_quota() RETURNS void LANGUAGE plpgsql AS 'BEGIN END'" ;;
esac
query_publisher "CREATE ROLE application; GRANT CREATE ON SCHEMA public TO application; SET ROLE application; $routine_sql;
  CREATE FUNCTION get_code() RETURNS text LANGUAGE plpgsql AS \$\$ BEGIN $call; RETURN 'p1'; END \$\$;
  CREATE TABLE parcel (id serial PRIMARY KEY, code text DEFAULT get_code()); RESET ROLE; CREATE PUBLICATION p FOR TABLE parcel" || fail_setup schema
start_replication
"$PGFANOUT" verify s --schema >missing.sql || query_subscriber <missing.sql || record_fault "the script failed"
"$PGFANOUT" promote s || record_fault "promote failed"
has_result "$SUBSCRIBER_PORT" "SET ROLE application; INSERT INTO parcel DEFAULT VALUES RETURNING code" p1 || record_fault "the INSERT did not get the default"
exit_with_result
