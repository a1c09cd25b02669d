#!/usr/bin/env bash
# Promise: C6, D6: a copy or a rewrite keeps subscriber-only values with their rows, or stops.
# Trigger: the publisher drops an attribute of the composite type of a primary key, and later widens another column.
#   The subscriber's column has no index, and permits NULL. CONTROL=1 omits DROP ATTRIBUTE.
# Expected: the subscriber-only value remains, or the subscription stops, as with 0.3.0.
# Actual: the value becomes NULL, and the state is streaming.
# Cause (by reading): only the stream's lookup (formatPublishedValue in internal/apply/target/fields.go) ignores retired fields. Rewrites
#   and copies pair the stored key (1,a) with the staged key (1,), and find no match.
. "$(dirname "$0")/../lib.sh"
start_servers
set_up_publisher "CREATE TYPE item_key AS (number int, region text)" "CREATE TABLE item (id item_key PRIMARY KEY, amount int)" \
  "INSERT INTO item VALUES ((1, 'a'), 1)" "CREATE PUBLICATION p FOR TABLE item"
set_up_subscriber "CREATE TYPE item_key AS (number int, region text)" "CREATE TABLE item (id item_key, amount int)"
start_configured_replication 30
set_up_subscriber "ALTER TABLE item ADD note text" "UPDATE item SET note = 'local'"
is_control || set_up_publisher "ALTER TYPE item_key DROP ATTRIBUTE region"
require_subscriber 30
set_up_publisher "ALTER TABLE item ALTER amount TYPE bigint"
exit_if_stopped 30
has_result "$SUBSCRIBER_PORT" "SELECT note FROM item" local || record_fault "note: expected local, actual row $(query_subscriber "TABLE item"); state: $(get_status_field state)"
exit_with_result
