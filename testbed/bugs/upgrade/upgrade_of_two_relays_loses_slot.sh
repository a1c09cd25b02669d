#!/usr/bin/env bash
# Promise: R3 (relays hold identical entries, so an applier can resume from any), P5 and R1 (a stopped relay loses no slot), U1.
# Trigger: two relays are upgraded from 0.2.0 as the runbook says, while only an unpublished table is written. The operator runs
#   `resync --table`, and before the next commit of the slice the applier's relay stops. CONTROL=1 runs the present release from the start.
# Expected: the applier continues on the other relay.
# Actual: the slot is `lost`, because "a failover or a restore of the publisher erased" its position. The publisher had neither.
# Cause: each upgraded relay adds its definitions to the first commit after its own restart (internal/decode/outcome.go:59), so each log has a
#   Commit entry that the other lacks. A copy takes the log's last entry as its anchor, whatever the slice (internal/relay/copysource/copy.go:83),
#   and internal/relay/position.go:66 treats a missing anchor as an erased history.
. "$(dirname "$0")/../lib.sh"
export PGCONNECT_TIMEOUT=10
PREVIOUS_RELEASE=${PREVIOUS_RELEASE:-$PGFANOUT_0_2_0}
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, value int NOT NULL DEFAULT 0 CHECK (value >= 0))"
query_publisher "CREATE PUBLICATION p FOR TABLE t" "CREATE TABLE unpublished (id int)"
cat >pgfanout.toml <<CONFIGURATION
[publisher]
dsn = "$(format_dsn "$PUBLISHER_PORT")"
[[relay]]
name = "relay1"
address = "127.0.0.1:$RELAY_PORT"
data_directory = "relay1"
[[relay]]
name = "relay2"
address = "127.0.0.1:$((BASE_PORT + 5))"
data_directory = "relay2"
[[subscription]]
name = "s"
publications = ["p"]
dsn = "$(format_dsn "$SUBSCRIBER_PORT")"
CONFIGURATION
declare -A RELAY_PIDS
stop_relay_and_clear_log() { kill "${RELAY_PIDS[$1]}"; wait "${RELAY_PIDS[$1]}"; : >"$1.log"; }
CURRENT_RELEASE=$PGFANOUT
is_control || PGFANOUT=$PREVIOUS_RELEASE
start_relay relay1; start_relay relay2; start_applier
wait_until 40 "$PGFANOUT" status >/dev/null 2>&1 || fail_setup "first start"
query_publisher "INSERT INTO t VALUES (1)"
wait_for_subscriber 30 || fail_setup "first row"

# The runbook's procedure: stop the appliers, restart all relays, start the appliers.
stop_applier
PGFANOUT=$CURRENT_RELEASE
for name in relay1 relay2; do
  stop_relay_and_clear_log "$name"; start_relay "$name"
  wait_until 30 grep -q "receiving WAL" "$name.log" || fail_setup "restart $name"
  query_publisher "INSERT INTO unpublished VALUES (1)"
done
query_publisher CHECKPOINT
start_applier
wait_for_subscriber 30 || fail_setup "stream after the upgrade: $(print_status)"

"$PGFANOUT" resync s --table public.t && wait_for_subscriber 30 || fail_setup "resync --table: $(print_status)"
stop_relay_and_clear_log "$(get_status_field relay)"
query_publisher "INSERT INTO t VALUES (2)"
wait_for_subscriber 30 || record_fault "the subscription does not continue on the other relay: $(print_status)"
exit_with_result
