#!/usr/bin/env bash
# Promise: R4: an empty relay refills from a peer.
# Trigger: one bit flips in a block of relay1's last segment that every slot has passed. Then relay2 starts with an empty directory. The control flips no bit.
# Expected: relay2 refills, because no slot needs that block.
# Actual: every transfer fails until the segment is complete and deleted. relay1 shows `streaming`, and does not repair or remove the block.
# Cause: internal/relay/transfer/handler.go:46 only logs the CorruptionError, and repairLog (internal/relay/rebuild.go:207) cannot remove a last segment.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
print_config 2 >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
query_publisher "INSERT INTO t VALUES (1)"; wait_for_checkpoint relay1
payload_offset=$(($(stat -c %s relay1/log/*.segment) + 30))
for id in 2 3 4; do query_publisher "INSERT INTO t VALUES ($id)"; wait_for_checkpoint relay1; done
lsn=$(query_publisher "SELECT pg_current_wal_lsn()" "INSERT INTO t VALUES (5)")
wait_until 40 has_result "$PUBLISHER_PORT" "SELECT restart_lsn > '$lsn' FROM pgfanout.slots" t || fail_setup "the slot does not advance"
is_control || flip_bit relay1/log/*.segment "$payload_offset"
start_relay relay2
wait_until 40 has_relay_state relay2 streaming || record_fault "relay2 does not refill: $(print_relays)"
exit_with_result
