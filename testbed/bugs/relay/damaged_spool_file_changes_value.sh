#!/usr/bin/env bash
# Promise: P1, I1, and the table under P5: corruption of a relay's data directory causes at most an explicit loss.
# Trigger: a row above 4 MiB waits in the relay's spool file for a paused applier, and one bit of that file flips. The control flips no bit.
# Expected: the value arrives unchanged, since the change log is intact, or the subscription stops.
# Actual: the subscriber commits a different value, and `wait` exits with 0.
# Cause: internal/protocol/spool.go:39 sends the file as it reads it. Unlike segments, row files and spill files, frames have no checksum.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, value bytea)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
start_replication
kill -STOP "$APPLIER_PID"
query_publisher "INSERT INTO t SELECT 1, string_agg(sha512(int4send(i)), '') FROM generate_series(1, 800000) i"
find_spool_file() {
  spool_path=$(find "/proc/$RELAY_PID/fd" -lname '*/spool-*' 2>/dev/null | head -1)
  [ -n "$spool_path" ] && [ "$(stat -L -c %s "$spool_path")" -gt 51200000 ]
}
if wait_until 20 find_spool_file && ! is_control; then flip_bit "$spool_path" 51000000; fi
kill -CONT "$APPLIER_PID"
if wait_for_subscriber 40; then
  expected=$(query_publisher "SELECT md5(value) FROM t") actual=$(query_subscriber "SELECT md5(value) FROM t")
  [ "$actual" = "$expected" ] || record_fault "wait exits with 0; expected MD5 $expected, actual $actual: $(print_status)"
elif is_control; then
  fail_setup "wait"
fi
exit_with_result
