#!/usr/bin/env bash
# Promise: K5, K7, S3, T7: verify and repair work with the listed grants, and foreign partitions are omitted.
# Trigger: a published root has a postgres_fdw partition, for which the relay's role has no user mapping. CONTROL=1 omits the partition.
# Expected: repair inserts a missing row of an ordinary partition, as the copy does with the same role.
# Actual: verify and repair exit with 1: "user mapping not found".
# Cause: countOmittedRows (cli/verify/omitted.go) queries the foreign table, and its error ends the comparison.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE event (id int) PARTITION BY LIST (id); CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1); INSERT INTO event VALUES (1);
  CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root);
  CREATE ROLE pgfanout LOGIN REPLICATION; CREATE SCHEMA pgfanout AUTHORIZATION pgfanout; GRANT pg_read_all_data TO pgfanout"
is_control || query_publisher "CREATE EXTENSION postgres_fdw; CREATE SERVER archive FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '$PUBLISHER_PORT');
  CREATE FOREIGN TABLE event_0 PARTITION OF event FOR VALUES IN (0) SERVER archive" || fail_setup "foreign partition"
PUBLISHER_DSN="$(format_dsn "$PUBLISHER_PORT") user=pgfanout" start_replication
query_subscriber "DELETE FROM event"
"$PGFANOUT" repair s
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM event" 1 || record_fault "repair did not insert the missing row"
exit_with_result
