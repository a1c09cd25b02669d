#!/usr/bin/env bash
# Promise: K7, A1: repair exits with 1 if a table may still differ, and adopt --lsn refuses a dump whose rows differ.
# Trigger: a published table differs on the subscriber. The backlog creates a published root, and attaches that table.
#   VARIANT=adopt adopts such a dump instead. CONTROL=1 does not attach the table.
# Expected: repair corrects the row or fails, and adopt refuses.
# Actual: repair exits with 0 and the conflict remains; adopt accepts the wrong rows.
# Cause: addTables (cli/verify/stopped.go) sets IsCreatedLater by the root's OID, although its partition existed at the position.
. "$(dirname "$0")/../lib.sh"
create_root() {
  query_publisher "DELETE FROM parcel_1" "CREATE TABLE parcel (id int PRIMARY KEY) PARTITION BY LIST (id)"
  is_control || query_publisher "ALTER TABLE parcel ATTACH PARTITION parcel_1 DEFAULT"
}
start_servers
table_sql="CREATE TABLE parcel_1 (id int PRIMARY KEY)"
query_publisher "$table_sql; INSERT INTO parcel_1 VALUES (1); CREATE PUBLICATION p FOR TABLES IN SCHEMA public WITH (publish_via_partition_root)" || fail_setup schema
if [ "${VARIANT:-}" = adopt ]; then
  printf '%s\n' "[publisher]" "dsn = \"$(format_dsn "$PUBLISHER_PORT")\"" "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" \
    'data_directory = "relay"' "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT")\"" >pgfanout.toml
  "$PGFANOUT" relay relay1 >>relay.log 2>&1 &
  is_relay_streaming() { [ "$("$PGFANOUT" status --json | jq -r '.relays[0].state')" = streaming ]; }
  wait_until 30 is_relay_streaming 2>/dev/null || fail_setup relay
  query_subscriber "$table_sql"
  lsn=$(query_publisher "SELECT pg_current_wal_lsn()")
  create_root
  "$PGFANOUT" adopt s --lsn "$lsn" && record_fault "adopt accepted a subscriber that lacks a row"
else
  start_replication
  query_subscriber "DELETE FROM parcel_1"
  create_root
  wait_until 20 has_state conflict || fail_setup conflict
  "$PGFANOUT" repair s && ! wait_until 20 wait_for_subscriber 3 && record_fault "repair succeeded, and the conflict remains: $(print_status)"
fi
exit_with_result
