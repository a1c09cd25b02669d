#!/usr/bin/env bash
# Promise: D6, T4 (VACUUM FULL has no effect; only a dropped, replaced or truncated table blocks the subscription).
# Trigger: a queue table is filled and emptied continuously, and the subscriber runs VACUUM (FULL, ANALYZE) on it, as vacuumdb -f -z does.
#   CONTROL=1 omits ANALYZE. With VARIANT=keyless, the table has no index.
# Expected: the subscription streams, and wait succeeds.
# Actual: blocked permanently, because the table "was truncated". No row is missing.
# Cause: pgfanout.was_truncated (internal/apply/store/functions/table_files.sql) accepts a table that deletes have emptied only if
#   no VACUUM or ANALYZE has run since the last probe. Otherwise reltuples = 0 counts as TRUNCATE, whatever has_truncation_files says.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE outbox (id int PRIMARY KEY, payload text)"
[ "${VARIANT:-}" != keyless ] || query_both "ALTER TABLE outbox DROP CONSTRAINT outbox_pkey, REPLICA IDENTITY FULL"
query_publisher "CREATE PUBLICATION p FOR TABLE outbox" || fail_setup "publication"
start_replication
VACUUM_OPTIONS="FULL, ANALYZE"; is_control && VACUUM_OPTIONS=FULL
for id in 1 2 3 4 5; do
  query_publisher "INSERT INTO outbox VALUES ($id, 'event')" || fail_setup "INSERT"
  sleep 2
  query_publisher "DELETE FROM outbox" || fail_setup "DELETE"
  wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM outbox" 0 || break
  query_subscriber "VACUUM ($VACUUM_OPTIONS) outbox" || fail_setup "VACUUM"
done
query_publisher "INSERT INTO outbox VALUES (9, 'event')" || fail_setup "INSERT"
wait_for_subscriber 20 && has_result "$SUBSCRIBER_PORT" "SELECT id FROM outbox" 9 || record_fault "the subscription is not current: $(print_status)"
exit_with_result
