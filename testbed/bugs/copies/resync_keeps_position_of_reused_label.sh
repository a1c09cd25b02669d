#!/usr/bin/env bash
# Promise: K9, T2: after a resync, an enum that had the publisher's order still has it, or the subscription stops.
# Trigger: a label is renamed, its name is added again, and resync skips both. CONTROL=1 lets the applier create the type.
#   VARIANT=upgrade starts under 0.3.0, which records no order. VARIANT=immediate does too, and no new applier precedes the resync.
# Expected: ORDER BY has the publisher's result, or the subscription stops.
# Actual: the label keeps its former position.
# Cause: findReusedLabel (internal/apply/ddl/label.go) cannot know that a type of the subscriber's owner had the publisher's order.
. "$(dirname "$0")/../lib.sh"
start_servers
SCHEMA_SQL="CREATE TYPE state AS ENUM ('new', 'done'); CREATE TABLE item (id int PRIMARY KEY, state state)"
set_up_publisher "$SCHEMA_SQL" "INSERT INTO item VALUES (1, 'done')" "CREATE PUBLICATION p FOR TABLE item"
is_control || set_up_subscriber "$SCHEMA_SQL"
current_binary=$PGFANOUT
[ -z "${VARIANT:-}" ] || PGFANOUT=${PGFANOUT_0_3_0:?}
start_replication
stop_applier
[ "$PGFANOUT" = "$current_binary" ] || { stop_relay; PGFANOUT=$current_binary; start_relay; wait_until 30 is_relay_streaming || fail_setup upgrade; }
[ "${VARIANT:-}" != upgrade ] || { start_applier; require_subscriber; stop_applier; }
set_up_publisher "ALTER TYPE state RENAME VALUE 'new' TO 'open'" "ALTER TYPE state ADD VALUE 'new'" "INSERT INTO item VALUES (2, 'new')"
"$PGFANOUT" resync s >resync.log 2>&1 || fail_setup "pgfanout resync"
start_applier
accept_explicit_stop
expect_equal_rows "SELECT id FROM item ORDER BY state"
exit_with_result
