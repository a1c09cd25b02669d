#!/usr/bin/env bash
# Promise: K5, K7, S3, T7: verify and repair work with the listed grants, and foreign partitions are omitted.
# Trigger: a published root has a postgres_fdw partition, for which the relay's role has no user mapping. CONTROL=1 omits the partition.
# Expected: repair inserts a missing row of an ordinary partition, as the copy does with the same role.
#   verify compares the other partitions. It and promote fail with a remedy, because the foreign partition may have rows.
#   VARIANT=detach runs the printed SQL instead of creating a user mapping. VARIANT=filter adds another column order, a row filter and an ordinary owner, on PostgreSQL 15.
# Actual: verify and repair exit with 1: "user mapping not found".
# Cause: countOmittedRows (cli/verify/omitted.go) and the scan of the root open the foreign table, and its error ends the comparison.
. "$(dirname "$0")/../lib.sh"
[ "${VARIANT:-}" != filter ] || PG_BIN=${POSTGRES_ROOT:?}/15/bin
start_servers
query_publisher "CREATE TABLE event (id int) PARTITION BY LIST (id); CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1); INSERT INTO event VALUES (1);
  CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root);
  CREATE ROLE pgfanout LOGIN REPLICATION; CREATE SCHEMA pgfanout AUTHORIZATION pgfanout; GRANT pg_read_all_data TO pgfanout; CREATE ROLE pgfanout_confined ROLE pgfanout"
[ "${VARIANT:-}" != filter ] || query_publisher "ALTER TABLE event ADD secret text; CREATE TABLE event_2 (secret text, id int NOT NULL);
  ALTER TABLE event ATTACH PARTITION event_2 FOR VALUES IN (2); INSERT INTO event VALUES (2);
  ALTER TABLE event REPLICA IDENTITY FULL; ALTER TABLE event_1 REPLICA IDENTITY FULL; ALTER TABLE event_2 REPLICA IDENTITY FULL;
  ALTER PUBLICATION p SET TABLE event WHERE (id < 2); CREATE ROLE application; ALTER TABLE event OWNER TO application; ALTER TABLE event_1 OWNER TO application"
is_control || query_publisher "CREATE EXTENSION postgres_fdw; CREATE SERVER archive FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '$PUBLISHER_PORT');
  CREATE FOREIGN TABLE event_0 PARTITION OF event FOR VALUES IN (0) SERVER archive" || fail_setup "foreign partition"
PUBLISHER_DSN="$(format_dsn "$PUBLISHER_PORT") user=pgfanout" write_config
start_relay; start_applier
"$PGFANOUT" wait --lsn 0/1 --timeout 30s || fail_setup "initial copy"
query_subscriber "DELETE FROM event"
"$PGFANOUT" verify s; [ $? = 7 ] || record_fault "verify did not report the missing row"
"$PGFANOUT" repair s || record_fault "repair failed"
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM event" 1 || record_fault "repair did not insert the missing row"
if ! is_control; then
  "$PGFANOUT" wait --timeout 30s; [ $? = 7 ] || record_fault "wait did not report the foreign partition"
  "$PGFANOUT" verify s && record_fault "verify succeeded without reading the foreign partition"
  "$PGFANOUT" promote s >promote.log 2>&1 && record_fault "promote succeeded without reading the foreign partition"
  grep "CREATE USER MAPPING" promote.log || record_fault "promote names no remedy"
  if [ "${VARIANT:-}" = detach ]; then
    sed -n 's/.*run on the publisher: //p' promote.log | query_publisher
  else
    query_publisher "CREATE TABLE archived (LIKE event); ALTER FOREIGN TABLE event_0 OPTIONS (table_name 'archived');
      CREATE USER MAPPING FOR pgfanout SERVER archive OPTIONS (user 'postgres', password_required 'false')"
  fi
fi
"$PGFANOUT" promote s --print-fence | query_publisher >/dev/null || record_fault "the SQL of the write fence failed"
"$PGFANOUT" verify s && "$PGFANOUT" promote s --ignore-schema || record_fault "verify or promote failed after the remedy"
exit_with_result
