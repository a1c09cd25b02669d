#!/usr/bin/env bash
# Promise: A4, K14: promote advances the sequences past the publisher's, and status advises nothing harmful.
# Trigger: the slice has just committed, so promote waits for 3 s. A standalone sequence is used meanwhile. CONTROL=1 uses it before.
# Expected: the subscription is streaming during that wait, and the subscriber's sequence continues after that value.
# Actual: status advises ending the session of promote, and the subscriber repeats the value.
# Cause: waitForQuietPeriod runs with the applier fenced, after the schema and the sequences have been read.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE SEQUENCE ticket"
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE parcel"
start_replication
! is_control || query_publisher "SELECT nextval('ticket')"
# promote reads the publisher's clock at the start of that wait. That query blocks until the file "released" exists, however slow this script is.
is_control || set_up_publisher "ALTER FUNCTION clock_timestamp RENAME TO read_clock; SET allow_system_table_mods = on" \
  "CREATE FUNCTION pg_catalog.clock_timestamp() RETURNS timestamptz LANGUAGE plpgsql AS \$\$ BEGIN
    WHILE current_query() = 'SELECT pg_catalog.clock_timestamp()' AND (pg_stat_file('released', true)).size IS NULL LOOP PERFORM pg_sleep(0.05); END LOOP;
    RETURN read_clock(); END \$\$"
query_publisher "INSERT INTO parcel VALUES (1)"
"$PGFANOUT" promote s & promote_pid=$!
if ! is_control; then
  wait_until 30 has_result "$PUBLISHER_PORT" "SELECT count(*) FROM pg_stat_activity WHERE query = 'SELECT pg_catalog.clock_timestamp()'" 1 || fail_setup "the wait"
  query_publisher "SELECT nextval('ticket')"
  has_state streaming || record_fault "the subscription is not streaming: $(print_status)"
  touch publisher/released
fi
wait "$promote_pid" || record_fault "promote failed"
has_result "$SUBSCRIBER_PORT" "SELECT nextval('ticket')" 2 || record_fault "the subscriber repeats a value"
exit_with_result
