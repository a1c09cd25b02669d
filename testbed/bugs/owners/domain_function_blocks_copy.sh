#!/usr/bin/env bash
# Promise: T2, C1, D1, F4: domains arrive, and the subscriber's functions see its search_path.
# Trigger: both servers have a domain whose CHECK function calls another without a schema. A superuser owns everything.
#   CONTROL=1 qualifies the call. VARIANT=column adds a column of the domain instead of copying a partitioned table.
# Expected: the first copy completes, as with 0.3.0.
# Actual: blocked with "function normalize_name(text) does not exist", without a remedy.
# Cause: the staging table and ADD COLUMN evaluate the domain with search_path = pg_catalog, pg_temp (sqlconn/settings.go).
. "$(dirname "$0")/../failover/lib.sh"
start_servers
is_control && QUALIFIER=public. || QUALIFIER=
query_both "CREATE FUNCTION normalize_name(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(\$1)';
  CREATE FUNCTION is_valid_name(text) RETURNS boolean IMMUTABLE LANGUAGE sql AS 'SELECT length(${QUALIFIER}normalize_name(\$1)) > 0';
  CREATE DOMAIN valid_name AS text CHECK (is_valid_name(VALUE));
  CREATE TABLE other (id int PRIMARY KEY); CREATE TABLE customer (id int PRIMARY KEY, name valid_name) PARTITION BY LIST (id);
  CREATE TABLE customer_1 PARTITION OF customer FOR VALUES IN (1)"
[ "${VARIANT:-}" = column ] && TABLE=other || TABLE=customer
query_publisher "INSERT INTO other VALUES (1); INSERT INTO customer VALUES (1, 'a'); CREATE PUBLICATION p FOR TABLE $TABLE WITH (publish_via_partition_root)"
print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1
start_applier
if [ "$TABLE" = other ]; then
  wait_for_subscriber 20 || fail_setup "initial copy"
  query_publisher "ALTER TABLE other ADD name valid_name"
fi
wait_for_subscriber 15 || record_fault "$(print_status)"
exit_with_result
