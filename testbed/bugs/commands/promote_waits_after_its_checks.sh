#!/usr/bin/env bash
# Promise: A4, K14: promote advances the sequences past the publisher's, and status advises nothing harmful.
# Trigger: the slice's commits were 8 s apart, so promote waits for 16 s. A standalone sequence is used meanwhile. CONTROL=1 uses it before.
# Expected: the subscription is streaming during that wait, and the subscriber's sequence continues after that value.
# Actual: status advises ending the session of promote, and the subscriber repeats the value.
# Cause: waitForQuietPeriod runs with the applier fenced, after the schema and the sequences have been read.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE SEQUENCE ticket"
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE parcel"
start_replication
query_publisher "INSERT INTO parcel VALUES (1)" "SELECT pg_sleep(8)" "INSERT INTO parcel VALUES (2)" "SELECT pg_sleep(8)" "INSERT INTO parcel VALUES (3)"
! is_control || query_publisher "SELECT nextval('ticket')"
"$PGFANOUT" promote s & promote_pid=$!
if ! is_control; then
  sleep 4
  query_publisher "SELECT nextval('ticket')"
  has_state streaming || record_fault "the subscription is not streaming: $(print_status)"
fi
wait "$promote_pid" || record_fault "promote failed"
has_result "$SUBSCRIBER_PORT" "SELECT nextval('ticket')" 2 || record_fault "the subscriber repeats a value"
exit_with_result
