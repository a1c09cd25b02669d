#!/usr/bin/env bash
# Promise: R4: a damaged relay refills from a peer.
# Trigger: one block of relay1's checkpoint (or of DAMAGED_FILE, such as log/manifest or metadata) returns EIO. The rest of the volume works, and
#   relay2 is intact. In the control, the same block is readable but has wrong contents.
# Expected: relay1 replaces its data with that of relay2, as it does in the control.
# Actual: relay1 reads the same block every 3 s and stays stalled. With DAMAGED_FILE=metadata it exits at every start.
# Cause: ClassifyError (internal/relay/datastore/store.go:136), store.go:66, internal/changelog/cursor.go:173 and rowreader.go:120 count only
#   checksum errors and missing files as damage.
. "$(dirname "$0")/../lib.sh"
create_volume relay1 100M
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
print_config 2 >pgfanout.toml
start_relay relay1; start_relay relay2; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
wait_for_relay relay1; wait_for_relay relay2; stop_relay relay1
# The file's first block is mapped to the last block of the volume, which is then cut off the loop device.
damaged_path=$(cd relay1 && echo ${DAMAGED_FILE:-decoder/checkpoint})
last_block=$((100 * 256 - 1))
umount relay1 && printf '%s\n' "setb $last_block" "bmap $damaged_path 0 $last_block" | debugfs -w -f - relay1.img >debugfs.log 2>&1 || fail_setup debugfs
e2fsck -fy relay1.img >e2fsck.log 2>&1; [ $? -le 1 ] || fail_setup e2fsck
mount_volume relay1
if ! is_control; then
  truncate -s $((last_block * 4096)) relay1.img && losetup --set-capacity "$(losetup -n -O NAME -j relay1.img)" || fail_setup "shrink the loop device"
  cat "relay1/$damaged_path" 2>&1 >/dev/null | grep -q "Input/output error" || fail_setup "expected EIO from $damaged_path"
fi
start_relay relay1
wait_until 40 has_relay_state relay1 streaming || { tail -n 1 relay1.log; record_fault "relay1 does not refill: $(print_relays)"; }
exit_with_result
