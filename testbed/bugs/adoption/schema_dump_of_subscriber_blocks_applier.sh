#!/usr/bin/env bash
# Promise: K2, I1: check finds refusals and prints each fix, and a stop names its remedy.
# Trigger: a subscriber's database is rebuilt from its own pg_dump --schema-only, which has the empty tables of the schema pgfanout.
#   A further subscriber is created in the same way. CONTROL=1 excludes that schema from the dump.
# Expected: resync and the applier copy the rows, or check fails and names the remedy.
# Actual: check passes. resync and the applier fail permanently: 002_copies.sql: relation "copy_snapshots" already exists.
# Cause: base/migration takes an empty subscriber_migrations for a schema of the first release, and repeats the later migrations.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY); INSERT INTO parcel VALUES (1); CREATE PUBLICATION p FOR TABLE parcel"
start_replication
stop_applier
"$PG_BIN/pg_dump" --schema-only ${CONTROL:+--exclude-schema=pgfanout} "$(format_dsn "$SUBSCRIBER_PORT")" >schema.sql || fail_setup pg_dump
run_pg_ctl subscriber stop
start_server rebuilt "$SUBSCRIBER_PORT"
query_subscriber <schema.sql >/dev/null || fail_setup restore
"$PGFANOUT" check >check.log 2>&1
grep -q "DROP SCHEMA pgfanout" check.log && query_subscriber "DROP SCHEMA pgfanout CASCADE" 2>/dev/null
"$PGFANOUT" resync s || record_fault "resync failed"
start_applier
wait_for_subscriber 10 || record_fault "$(print_status)"
exit_with_result
