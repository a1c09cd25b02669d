#!/usr/bin/env bash
# Promise: D7: new partitions follow.
# Trigger: Add a partition to a table whose key is an array of a domain, whose CHECK function names a table without its schema. CONTROL=1 qualifies that name.
# Expected: the partition and its row arrive.
# Actual: blocked with 'relation "region" does not exist'.
# Cause: confineAttachment in internal/apply/alter/partitionowner.go tests only the key's own typtype, and misses a domain inside another type.
. "$(dirname "$0")/../lib.sh"
start_servers
table_name=region; is_control && table_name=public.region
query_both "CREATE TABLE region (code text); INSERT INTO region VALUES ('eu'), ('us');
  CREATE FUNCTION is_region(text) RETURNS boolean LANGUAGE sql AS 'SELECT \$1 IN (SELECT code FROM $table_name)';
  CREATE DOMAIN region_code AS text CHECK (is_region(VALUE)); CREATE TABLE depot (regions region_code[] PRIMARY KEY) PARTITION BY LIST (regions);
  CREATE TABLE depot_eu PARTITION OF depot FOR VALUES IN ('{eu}')"
query_publisher "CREATE PUBLICATION p FOR TABLE depot" || fail_setup "CREATE PUBLICATION"
start_replication
query_publisher "CREATE TABLE depot_us PARTITION OF depot FOR VALUES IN ('{us}'); INSERT INTO depot VALUES ('{us}')" || fail_setup "partition depot_us"
wait_for_subscriber 10 || record_fault "$(print_status)"
exit_with_result
