#!/usr/bin/env bash
# Promise: C1, T1, K12: a published table of PostgreSQL 15 is copied, and the quick start works.
# Trigger: the publisher has an index on normalize_name(name), an SQL function that calls unaccent without a schema. A superuser owns
#   everything. CONTROL=1 qualifies the call.
# Expected: the copy completes.
# Actual: blocked with "read table public.customer on the publisher: function unaccent(text) does not exist", also with 0.3.0.
# Cause: planning the copy's query inlines the function, and the publisher's connection has only pg_catalog in its search_path (internal/publisher).
PG_BIN=${PG_BIN:-${POSTGRES_ROOT:?}/15/bin}
. "$(dirname "$0")/../lib.sh"
start_servers
is_control && QUALIFIER=public. || QUALIFIER=
query_both "CREATE TABLE other (id int PRIMARY KEY); CREATE TABLE customer (id int PRIMARY KEY, name text)"
query_publisher "CREATE EXTENSION unaccent; CREATE FUNCTION normalize_name(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(${QUALIFIER}unaccent(\$1))';
  CREATE INDEX ON customer (normalize_name(name)); INSERT INTO customer VALUES (1, 'a'); CREATE PUBLICATION p FOR TABLE other" || fail_setup "create the index"
start_replication
query_publisher "ALTER PUBLICATION p ADD TABLE customer"
wait_for_subscriber 10 || record_fault "$(print_status)"
exit_with_result
