#!/usr/bin/env bash
# Promise: R1: a full relay disk and lost unsynced writes lose no slot.
# Trigger: a sole relay's volume is thinly provisioned, so fsync reports that it is full. That happens to the row file of a large transaction that
#   commits during the checkpoint. The page cache is dropped by a clean remount before the applier reads the file. The control does not fill the storage.
# Expected: the relay decodes the transaction again, as after any other failed fsync.
# Actual: it records the entry as durable and releases its WAL. The row file has zeros in place of rows, and the slot is lost.
# Cause: the checkpoint's fsync (internal/decode/directory.go:165) consumes the error. Store.Close then calls Log.Close (internal/changelog/log.go:135),
#   whose Sync opens the same inode through its hard link (rowfiles.go:117). That second fsync succeeds without writing.
. "$(dirname "$0")/../lib.sh"
mkdir storage && mount -t tmpfs -o size=410m none storage || fail_setup "mount tmpfs"
ln -s storage/relay1.img relay1.img; mkdir relay1; VOLUMES+=(relay1 storage)
# The journal and all metadata are in the first 12 MiB, which are allocated.
truncate -s 400M relay1.img && mkfs.ext4 -q -b 4096 -N 1024 -J size=4 -E packed_meta_blocks=1 storage/relay1.img && fallocate -l 12M storage/relay1.img || fail_setup "create the volume"
mount_volume relay1
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, value bytea)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
print_config 1 >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
stop_applier
# The commit must be decoded before the error is noticed, so there are several attempts. One hit suffices.
for attempt in 1 2 3 4; do
  wait_for_checkpoint relay1
  /usr/bin/python3 "$LIBRARY_DIRECTORY/fail_row_file_sync.py" "$(format_dsn "$PUBLISHER_PORT")" "${RELAY_PIDS[relay1]}" \
    "$(format_insert t $((attempt * 25000 + 1)) $((attempt * 25000 + 25000)))" || fail_setup "fail_row_file_sync.py"
  grep "cannot receive WAL" relay1.log
  cat relay1.log >>earlier_attempts.log; : >relay1.log
done
wait_for_relay relay1; wait_for_checkpoint relay1
stop_relay relay1; remount_volume relay1
start_relay relay1; start_applier
wait_for_subscriber 40 || record_fault "wait failed: $(print_status)"
exit_with_result
