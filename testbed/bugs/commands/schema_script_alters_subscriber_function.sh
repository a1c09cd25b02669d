#!/usr/bin/env bash
# Promise: K6 and docs/commands.md: the script gives the subscriber what its schema lacks, and a function keeps its owner and privileges.
# Trigger: a missing index uses a function whose callee has SECURITY DEFINER and a search_path only on the subscriber. CONTROL=1 omits the index.
# Expected: the callee keeps both.
# Actual: the script silently removes its search_path, so that it runs with its owner's role and its caller's search_path.
# Cause: confineEvaluation (cli/schemadiff) restores the publisher's attributes, also for the callees that the subscriber already has.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE FUNCTION fold_case(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(\$1)';
  CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.fold_case(\$1); END'"
query_subscriber "ALTER FUNCTION fold_case SECURITY DEFINER SET search_path = pg_catalog"
query_publisher "CREATE TABLE parcel (id serial PRIMARY KEY, code text); INSERT INTO parcel VALUES (1, 'A'); CREATE PUBLICATION p FOR TABLE parcel" || fail_setup schema
is_control || query_publisher "CREATE INDEX ON parcel (get_key(code))"
start_replication
"$PGFANOUT" verify s --schema >missing.sql || query_subscriber <missing.sql || record_fault "the script failed"
query="SELECT prosecdef, proconfig FROM pg_proc WHERE proname = 'fold_case'"
has_result "$SUBSCRIBER_PORT" "$query" "t|{search_path=pg_catalog}" || record_fault "prosecdef and proconfig are $(query_subscriber "$query")"
exit_with_result
