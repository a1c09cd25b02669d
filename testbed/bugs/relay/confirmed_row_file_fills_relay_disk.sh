#!/usr/bin/env bash
# Promise: R2 (the log is deleted once all slots pass it), R4, and docs/sizing.md: a volume needs max_log_size plus the rows of the open transactions.
# Trigger: two bulk loads of 100 MiB with no other commit of a published table in between. The subscriber confirms the first before the second begins.
#   The volume has 180 MiB, and max_log_size is 64 MiB. The control commits one small row between the loads.
# Expected: the first load's row file is deleted, and the second load arrives.
# Actual: the confirmed row file stays, the second load fills the volume, and the relay is stalled permanently, also after a restart.
# Cause: internal/changelog/writer.go:75 starts a segment only when the next entry is written, and retention.go:36 never deletes the last segment
#   or its row files. The next entry is the one that needs their space.
. "$(dirname "$0")/../lib.sh"
create_volume relay1 212M
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, value bytea)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
TOP_KEYS='max_log_size = "64MiB"' print_config 1 >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
query_publisher "$(format_insert t 1 100000)"
wait_for_subscriber 40 || fail_setup "first load"
if is_control; then query_publisher "INSERT INTO t VALUES (0)"; fi
has_no_row_file() { ! compgen -G 'relay1/log/*.rows' >/dev/null; }
wait_until 20 has_no_row_file
query_publisher "$(format_insert t 100001 200000)"
if ! wait_for_subscriber 25; then
  stop_relay relay1; start_relay relay1
  wait_for_subscriber 20 || { du -am relay1/log relay1/decoder; record_fault "the second load does not arrive: $(print_relays) $(print_status)"; }
fi
exit_with_result
