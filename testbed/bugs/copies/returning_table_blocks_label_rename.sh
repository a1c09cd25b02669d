#!/usr/bin/env bash
# Promise: D1, K9: renamed and new labels follow, and resync copies the slice.
# Trigger: one transaction renames a label, adds its former name, and returns another table of that type to the publication.
#   CONTROL=1 commits before that return. VARIANT=own_order instead lets a resync skip a plain rename, on a subscriber whose labels
#   have an order of their own; its control has the publisher's order.
# Expected: the subscription continues, as under 0.3.0.
# Actual: blocked, with repair SQL that renames a valid label to NAME_dropped_N, also in the subscriber's own rows and views.
# Cause: findReusedLabel (apply/ddl/label.go) ignores the renames of the same entry, and takes any missing earlier label for a reuse.
. "$(dirname "$0")/../lib.sh"
start_servers
TABLES_SQL="CREATE TABLE item (id int PRIMARY KEY, state state); CREATE TABLE archive (LIKE item INCLUDING ALL)"
LABELS="'new', 'paid', 'done'"
query_publisher "CREATE TYPE state AS ENUM ($LABELS); $TABLES_SQL" "INSERT INTO item VALUES (1, 'new')" "CREATE PUBLICATION p FOR TABLE item, archive" || fail_setup publication
[ "${VARIANT:-}" != own_order ] || is_control || LABELS="'done', 'new', 'paid'"
query_subscriber "CREATE TYPE state AS ENUM ($LABELS); $TABLES_SQL" || fail_setup "the subscriber's tables"
start_replication
RENAME_SQL="ALTER TYPE state RENAME VALUE 'new' TO 'open'"
if [ "${VARIANT:-}" = own_order ]; then
  stop_applier
  query_publisher "$RENAME_SQL" && "$PGFANOUT" resync s || fail_setup resync
  start_applier
else
  query_publisher "ALTER PUBLICATION p DROP TABLE archive" \
    "BEGIN; $RENAME_SQL; ALTER TYPE state ADD VALUE 'new'; $(! is_control || echo 'COMMIT; BEGIN;') ALTER PUBLICATION p ADD TABLE archive; COMMIT" || fail_setup migration
fi
wait_for_subscriber 15 && has_result "$SUBSCRIBER_PORT" "SELECT state FROM item" open || record_fault "the label has not arrived: $(print_status)"
exit_with_result
