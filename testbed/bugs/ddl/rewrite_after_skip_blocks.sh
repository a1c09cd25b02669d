#!/usr/bin/env bash
# Promise: D6, T4 (VACUUM FULL has no effect; the subscriber may add columns), and skip resumes a subscription.
# Trigger: skip keeps the subscriber's version of one row. Later, the subscriber adds a column with a volatile default (VARIANT=vacuum: runs
#   VACUUM FULL while the applier is stopped). CONTROL=1 omits the conflict.
# Expected: the subscription streams, and wait succeeds, as before the rewrite.
# Fault: blocked, if a check for a local TRUNCATE takes any row that differs from the publisher's as a loss.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, amount int)"
query_publisher "INSERT INTO item SELECT generate_series(1, 100), 0" "CREATE PUBLICATION p FOR TABLE item" || fail_setup "publication"
start_replication
sleep 2
query_publisher "UPDATE item SET amount = 1" || fail_setup "UPDATE"
is_control || query_subscriber "INSERT INTO item VALUES (500, 0)"
query_publisher "INSERT INTO item VALUES (500, 1)" || fail_setup "INSERT"
is_control || { wait_until 20 has_state conflict && "$PGFANOUT" skip s --lsn "$(get_status_field error_lsn)"; } || fail_setup "skip"
wait_until 20 wait_for_subscriber 5 || fail_setup "wait after skip"
sleep 2
if [ "${VARIANT:-}" = vacuum ]; then
  stop_applier; query_subscriber "VACUUM FULL item" || fail_setup "VACUUM"; start_applier
else
  query_subscriber "ALTER TABLE item ADD local_id uuid DEFAULT gen_random_uuid()" || fail_setup "rewrite"
fi
wait_for_subscriber 15 || record_fault "wait fails after a rewrite that lost no row: $(print_status)"
exit_with_result
