#!/usr/bin/env bash
# Promise: I1: whatever makes no progress says why within 10 s.
# Trigger: writes to the relay's volume block (fsfreeze) before a new applier requests its first stream. CONTROL=1 does not freeze the volume.
# Expected: `status` and the applier's log name the relay. Actual: "the applier is connecting", and no log line, until the volume is thawed.
# Cause: the relay saves its copy of the slots before it admits a stream, and sends keepalives meanwhile, so no timeout of the applier expires.
. "$(dirname "$0")/../lib.sh"
create_volume relay 200M
trap 'fsfreeze --unfreeze "$WORK_DIRECTORY/relay" 2>/dev/null; remove_volumes_and_resources' EXIT
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; set_up_publisher "CREATE PUBLICATION p FOR TABLE t" "INSERT INTO t VALUES (1)"
write_config; start_relay; wait_for_relay relay1
is_control || { mountpoint -q relay && fsfreeze --freeze relay; } || fail_setup "fsfreeze"
start_applier
names_relay() { get_status_field error | grep -q "relay relay1 .*admit" && has_log_line applier.log "relay relay1 .*admit"; }
is_streaming_or_explained() { has_state streaming || names_relay; }
wait_until 10 is_streaming_or_explained || record_fault "no cause after 10 s: $(print_status); log: $(cat applier.log)"
is_control || fsfreeze --unfreeze relay
require_subscriber
wait_until 10 has_state streaming || record_fault "the cause outlasts the wait: $(print_status)"
expect_equal_rows "TABLE t"
exit_with_result
