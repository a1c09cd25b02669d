#!/usr/bin/env bash
# Promise: T1 (versions mix freely), D1 (a new table follows), D4 (the repair SQL resumes the subscription).
# Trigger: a PostgreSQL 18 publisher creates a table with PRIMARY KEY (... WITHOUT OVERLAPS), and inserts a row in that transaction.
#   The subscriber has PostgreSQL 17. CONTROL=1 uses an ordinary primary key.
# Expected: the table is created with a plain index, or the subscription stops with repair SQL that works.
# Actual: blocked with 'relation "pgfanout_index_..." already exists'. The repair SQL alters a table that does not exist.
# Cause: internal/apply/ddl/index.go (AddKeys) looks for a unique index, which the older server has skipped, so each call
#   creates the accompanying B-tree index again under the same name.
. "$(dirname "$0")/../lib.sh"
PG_BIN=${POSTGRES_ROOT:?}/18/bin start_server publisher "$PUBLISHER_PORT"
PG_BIN=$POSTGRES_ROOT/17/bin start_server subscriber "$SUBSCRIBER_PORT"
query_both "CREATE EXTENSION btree_gist"
query_publisher "CREATE PUBLICATION p FOR TABLES IN SCHEMA public" || fail_setup "publication"
start_replication
KEY_OPTION="WITHOUT OVERLAPS"; is_control && KEY_OPTION=
query_publisher "CREATE TABLE bookings (room int, period daterange, PRIMARY KEY (room, period $KEY_OPTION)); INSERT INTO bookings VALUES (1, '[2024-01-01,2024-02-01)')" || fail_setup "migration"
if ! wait_for_subscriber 15; then
  print_status
  get_status_field 'failure.repair_sql // ""' | query_subscriber
fi
wait_for_subscriber 20 && has_result "$SUBSCRIBER_PORT" "SELECT room FROM bookings" 1 || record_fault "the table has not arrived after the repair SQL"
exit_with_result
