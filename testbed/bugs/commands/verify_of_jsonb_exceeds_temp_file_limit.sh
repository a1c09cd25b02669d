#!/bin/bash
# K5, F4: if the encodings differ, verify writes hundreds of MB of temporary files on each server for one ASCII jsonb value of 5 MB,
# and fails at temp_file_limit. Cause: jsonMembersFormat materializes and sorts the path of every node, even if the value is ASCII.
. "$(dirname "$0")/../lib.sh"
export PGCLIENTENCODING=UTF8
start_servers
is_control || set_encoding "$PUBLISHER_PORT" LATIN1
query_publisher "CREATE TABLE route (id int PRIMARY KEY, document jsonb)" "CREATE PUBLICATION p FOR TABLE route" \
  "INSERT INTO route SELECT 1, jsonb_set('{\"features\": [{\"geometry\": {}}]}', '{features,0,geometry,coordinates}', jsonb_agg(ARRAY[step, step]))
   FROM generate_series(1, 300000) step" || fail_setup schema
query_both "ALTER SYSTEM SET temp_file_limit = '200MB'" "SELECT FROM pg_reload_conf()"
start_replication
"$PGFANOUT" verify s || record_fault "verify of equal tables: expected exit code 0, actual $?"
exit_with_result
