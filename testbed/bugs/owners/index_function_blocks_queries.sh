#!/usr/bin/env bash
# Promise: T3, T4, F4, C1, K5: the subscriber may have other indexes, and its functions see its search_path.
# Trigger: a PostgreSQL 15 subscriber has an index on normalize_name(name), an SQL function that calls unaccent without a schema.
#   Role app owns the table. verify runs, and the publisher truncates the table.
#   CONTROL=1 qualifies the call.
# Expected: all succeed, as with 0.3.0.
# Actual: verify fails (as does repair), and the subscription is blocked with "function unaccent(text) does not exist", without a table or a remedy.
# Cause: connections have search_path = pg_catalog, pg_temp (sqlconn/settings.go). Any query of the table inlines the function, and
#   TRUNCATE (target/truncate.go), has_later_rows and verify do not get the user's search_path.
PG_BIN=${PG_BIN:-${POSTGRES_ROOT:?}/15/bin}
. "$(dirname "$0")/../lib.sh"
start_servers
is_control && QUALIFIER=public. || QUALIFIER=
query_both "CREATE TABLE other (id int PRIMARY KEY); CREATE TABLE customer (id int PRIMARY KEY, name text) PARTITION BY LIST (id);
  CREATE TABLE customer_1 PARTITION OF customer FOR VALUES IN (1)"
query_publisher "INSERT INTO customer VALUES (1, 'a'); CREATE PUBLICATION p FOR TABLE other, customer WITH (publish_via_partition_root)"
query_subscriber "CREATE EXTENSION unaccent; CREATE FUNCTION normalize_name(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(${QUALIFIER}unaccent(\$1))';
  CREATE INDEX ON customer (normalize_name(name)); CREATE ROLE app; ALTER TABLE customer OWNER TO app; ALTER TABLE customer_1 OWNER TO app" || fail_setup "create the index"
start_replication
"$PGFANOUT" verify --timeout 10s >verify.log 2>&1 || record_fault "$(tail -n 1 verify.log)"
query_publisher "TRUNCATE customer"
wait_for_subscriber 10 || record_fault "$(print_status)"
exit_with_result
