#!/usr/bin/env bash
# Promise: K6: verify --schema prints runnable SQL.
# Trigger: an index uses an ordinary role's function, which calls one in another schema of that role. CONTROL=1 has both in the schema public.
# Expected: the script runs.
# Actual: it fails with "permission denied for schema", and so does every later script.
# Cause: confineEvaluation (cli/schemadiff) runs the function as its owner, before compareGrants has granted USAGE on the callee's schema.
. "$(dirname "$0")/../lib.sh"
start_servers
schema=library; is_control && schema=public
query_publisher "CREATE ROLE application; CREATE SCHEMA library AUTHORIZATION application; GRANT CREATE ON SCHEMA public TO application; SET ROLE application;
  CREATE FUNCTION $schema.fold_case(text) RETURNS text IMMUTABLE RETURN lower(\$1);
  CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $schema.fold_case(\$1); END';
  CREATE TABLE parcel (id int PRIMARY KEY, code text); CREATE UNIQUE INDEX ON parcel (get_key(code)); INSERT INTO parcel VALUES (1, 'A');
  RESET ROLE; CREATE PUBLICATION p FOR TABLE parcel" || fail_setup schema
start_replication
"$PGFANOUT" verify s --schema >missing.sql || query_subscriber <missing.sql || record_fault "the script failed"
"$PGFANOUT" promote s || record_fault "promote failed"
exit_with_result
