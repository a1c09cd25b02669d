#!/usr/bin/env bash
# Promise: R14 and I3: with two_phase = false, a PREPARE outside the slice does not count toward a slot's limits.
# Trigger: Leave a transaction prepared whose only row the row filter rejects, and publish more changes than max_log_size.
# Expected: the slot of the current subscriber survives, as it does for an unpublished table (the control).
# Actual: it is lost.
# Cause: internal/relay/stream/retention.go decides by table, and does not evaluate the filter.
. "$(dirname "$0")/../known/lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, detail text)"; set_up_publisher "CREATE TABLE unpublished (id int)" "CREATE PUBLICATION p FOR TABLE t WHERE (id > 0)"
GLOBAL_KEYS='max_log_size = "16MiB"' RELAY_KEYS='segment_size = "1MiB"' SUBSCRIPTION_KEYS='two_phase = false'; start_configured_replication
if is_control; then table=unpublished; else table=t; fi
set_up_publisher "BEGIN; INSERT INTO $table VALUES (-1); PREPARE TRANSACTION 'other_region'"; require_subscriber
# Each step adds about 1 MiB to the change log, and the subscriber confirms it before the next.
for step in $(seq 24); do
  set_up_publisher "INSERT INTO t SELECT $step * 2000 + i, (SELECT string_agg(md5(random()::text || i || j), '') FROM generate_series(1, 32) j) FROM generate_series(1, 2000) i"
  step_lsn=$(query_publisher "SELECT pg_current_wal_lsn()")
  wait_for_subscriber 30 || break
  wait_until 5 has_result "$PUBLISHER_PORT" "SELECT confirmed_lsn >= '$step_lsn' FROM pgfanout.slots" t
done
set_up_publisher "COMMIT PREPARED 'other_region'"
expect_no_stop
[ "$OUTCOME" = stopped ] || expect_equal_rows "SELECT count(*), sum(id) FROM t WHERE id > 0"
exit_with_result
