#!/usr/bin/env bash
# Promise: docs/schema-changes.md, "Rewrites" (the subscription stops unless the other columns identify each row).
# Trigger: the backlog at the upgrade from 0.4.0 has an ALTER COLUMN TYPE ... USING that exchanges the values of all published columns and keeps their types.
#   Only a publisher of 15.20, 16.16, 17.12, 18.7 or later shows the bug; TestRewriteOfEarlierReleaseCountsAsConversion needs none.
#   CONTROL=1 runs the present release from the start.
# Expected: the subscription stops, or each row keeps its subscriber-only value.
# Effect: the subscriber-only values belong to other rows, which `verify` cannot detect.
# Cause: the decoder of 0.4.0 does not know pg_attver, so its entry lists no converted column, like that of a rewrite that converts none.
. "$(dirname "$0")/../lib.sh"
PRESENT_RELEASE=$PGFANOUT
is_control || PGFANOUT=${PGFANOUT_0_4_0:?}
start_servers
query_publisher "CREATE TABLE seats (id int PRIMARY KEY, position int)" "INSERT INTO seats VALUES (1, 10), (2, 20), (3, 30)" "CREATE PUBLICATION p FOR TABLE seats" || fail_setup "publisher"
query_subscriber "CREATE TABLE seats (id int PRIMARY KEY, position int, note text)" || fail_setup "subscriber"
start_replication
query_subscriber "UPDATE seats SET note = 'former id ' || id" || fail_setup "subscriber-only values"
stop_applier
lsn=$(query_publisher "ALTER TABLE seats ALTER id TYPE int USING 4 - id, ALTER position TYPE int USING 40 - position" "SELECT pg_current_wal_lsn()")
has_relay_reached_target() { has_result "$PUBLISHER_PORT" "SELECT '$("$PGFANOUT" status --json | jq -r '.relays[0].end_lsn')'::pg_lsn >= '$lsn'" t; }
wait_until 30 has_relay_reached_target || fail_setup "the relay does not reach $lsn"
kill "$RELAY_PID"; wait "$RELAY_PID"
PGFANOUT=$PRESENT_RELEASE
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
start_applier
has_settled() { wait_for_subscriber 1 || has_state blocked; }
wait_until 30 has_settled || fail_setup "neither current nor blocked"
note=$(query_subscriber "SELECT note FROM seats WHERE id = 3")
has_state blocked || [ "$note" = "former id 1" ] || record_fault "row 3 has the note '$note', expected 'former id 1' or a stop"
exit_with_result
