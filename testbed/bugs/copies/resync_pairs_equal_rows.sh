#!/usr/bin/env bash
# Promise: C6: subscriber-only values stay with their rows, or the copy stops.
# Trigger: two rows exchange all published values while the applier is stopped, and the operator runs resync. CONTROL=1 omits resync.
#   VARIANT=lost also erases the change log of the only relay.
# Expected: the subscriber-only values follow their rows, or the subscription stops.
# Actual: each row has the other's value.
# Cause: GetResyncCheckSQL (internal/apply/target/succession.go) takes equal published values as proof that a row is the same.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE seat (id int PRIMARY KEY)"
set_up_publisher "INSERT INTO seat VALUES (1), (2)" "CREATE PUBLICATION p FOR TABLE seat"
start_replication
set_up_subscriber "ALTER TABLE seat ADD note int" "UPDATE seat SET note = id"
stop_applier
set_up_publisher "UPDATE seat SET id = -id" "UPDATE seat SET id = 3 + id"
if [ "${VARIANT:-}" = lost ] && ! is_control; then
  stop_relay; rm -rf relay; start_relay
  wait_until 30 has_state lost || fail_setup "the new relay"
fi
is_control || "$PGFANOUT" resync s >resync.log 2>&1 || fail_setup "pgfanout resync"
start_applier
accept_explicit_stop
expect_subscriber_rows "SELECT id, note FROM seat ORDER BY id" "1|2 2|1"
exit_with_result
