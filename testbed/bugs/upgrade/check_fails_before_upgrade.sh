#!/usr/bin/env bash
# Promise: U2, K2: check migrates nothing, so that it can precede an upgrade, and prints a fix for each finding.
# Trigger: the new release's check runs against a subscriber of 0.3.0 whose table has a CHECK constraint. CONTROL=1 omits the constraint.
# Expected: exit code 0.
# Actual: exit code 7 with "function pgfanout.list_composite_types(oid) does not exist", and no table is checked.
# Cause: readDefinitions (internal/apply/target/catalog.go) runs typeFingerprintsSQL and partialPublicationSQL if any release's
#   functions are installed, although only this release has those that they call.
. "$(dirname "$0")/../lib.sh"
start_servers
is_control && CONSTRAINT= || CONSTRAINT="CHECK (id > 0)"
query_both "CREATE TABLE item (id int PRIMARY KEY $CONSTRAINT)"
query_publisher "INSERT INTO item VALUES (1); CREATE PUBLICATION p FOR ALL TABLES"
PGFANOUT=${PGFANOUT_0_3_0:?} start_replication
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"
"$PGFANOUT" check >check.log 2>&1 || record_fault "$(grep ^error check.log)"
exit_with_result
