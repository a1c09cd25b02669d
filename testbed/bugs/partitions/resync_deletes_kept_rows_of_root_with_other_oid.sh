#!/usr/bin/env bash
# Promise: D7; docs/schema-changes.md: "With removed_partitions = "keep", or if delete is not published, the rows stay. A later copy, resync, rewrite or
#   TRUNCATE that would delete them then stops the subscription."
# Trigger: the subscriber has kept the rows of a dropped partition. The publisher's tables are restored from a dump in the same cluster, and the operator
#   runs `resync`. VARIANT=no_delete has no restore, and keeps the rows because the publication omits `delete`. CONTROL=1 has "keep" and no restore.
#   VARIANT=workaround detaches the partition on the subscriber first.
# Expected: the resync stops with `retained_rows`, as it does in the control and after a restore in another cluster.
# Actual: it deletes the kept rows, which exist nowhere else. `wait` and `verify` exit with 0.
# Cause: requireNoKeptRows (internal/apply/keptrows.go) skips a table that is still bound to the former OID, and returns at once unless the key is "keep".
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id)" "CREATE TABLE event_old PARTITION OF event FOR VALUES FROM (0) TO (10)" \
  "CREATE TABLE event_new PARTITION OF event FOR VALUES FROM (10) TO (20)"
variant=${VARIANT:-restore}; ! is_control || variant=control
options=""; if [ "$variant" = no_delete ]; then options=", publish = 'insert, update'"; else SUBSCRIPTION_KEYS='removed_partitions = "keep"'; fi
set_up_publisher "INSERT INTO event VALUES (1), (11)" "CREATE PUBLICATION p FOR ALL TABLES WITH (publish_via_partition_root$options)"
start_configured_replication
set_up_publisher "DROP TABLE event_old"; require_subscriber; stop_applier
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM event" 2 || fail_setup "the subscriber has not kept the row"
[ "$variant" != workaround ] || set_up_subscriber "ALTER TABLE event DETACH PARTITION event_old"
if [ "$variant" = restore ] || [ "$variant" = workaround ]; then
  "$PG_BIN/pg_dump" -t 'event*' "$(format_dsn "$PUBLISHER_PORT")" >dump.sql || fail_setup pg_dump
  set_up_publisher "DROP TABLE event"; set_up_publisher <dump.sql >/dev/null
fi
"$PGFANOUT" resync s || fail_setup resync
start_applier
wait_for_outcome
expect_subscriber_rows "SELECT id FROM event_old" 1
exit_with_result
