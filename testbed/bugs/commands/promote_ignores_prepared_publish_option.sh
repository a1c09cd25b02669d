#!/usr/bin/env bash
# Promise: A5: promote refuses while a transaction of the slice is in doubt, and awaits uncommitted DDL.
# Trigger: a prepared transaction adds update to the publication's actions, and updates a published row.
#   CONTROL=1 commits it before the promotion. VARIANT=savepoint alters the publication in a released savepoint.
# Expected: promote refuses, or the subscriber has the UPDATE.
# Actual: "it is ready for writes" without a warning; the publisher then commits an UPDATE that the subscriber never receives.
# Cause: ALTER PUBLICATION SET (publish) takes no object lock, by which listOpenWriters (cli/cutover.go) recognizes a
#   change of a publication, and the PREPARE has no change of the former slice.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY, weight int); INSERT INTO parcel VALUES (1, 1); CREATE PUBLICATION p FOR TABLE parcel WITH (publish = 'insert')"
start_replication
statement="ALTER PUBLICATION p SET (publish = 'insert, update')"
[ "${VARIANT:-}" != savepoint ] || statement="SAVEPOINT s; $statement; RELEASE s"
query_publisher "BEGIN; $statement; UPDATE parcel SET weight = 2; PREPARE TRANSACTION 'g'"
if is_control; then query_publisher "COMMIT PREPARED 'g'"; fi
wait_for_subscriber 20 || fail_setup "wait for the transaction"
if "$PGFANOUT" promote s --timeout 5s; then
  is_control || query_publisher "COMMIT PREPARED 'g'"
  has_result "$SUBSCRIBER_PORT" "SELECT weight FROM parcel" 2 || record_fault "promote succeeded, but the subscriber lacks the UPDATE"
elif is_control; then
  fail_setup promote
fi
exit_with_result
