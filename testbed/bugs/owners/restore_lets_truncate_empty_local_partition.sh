#!/usr/bin/env bash
# Promise: I2: pgfanout never changes rows that are not its own. TRUNCATE stops at a partition that the subscriber has attached with rows.
# Trigger: the subscriber attaches its archive to a replicated root, and is then dumped and restored. The publisher truncates the root.
#   CONTROL=1 omits the restore. VARIANT=column instead adds a subscriber-only serial column; VARIANT=update updates the archived row.
# Expected: the subscription stops, and the archived row remains, as without the restore.
# Actual: the row is deleted, and the state is streaming.
# Cause: pgfanout.find_local_partition (store/functions/truncation.sql) compares each row's xmin with that of the attachment, and
#   nothing records the finding before a restore or a rewrite replaces the rows' XIDs.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY, amount int) PARTITION BY LIST (id); CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1)"
query_publisher "INSERT INTO event VALUES (1, 1); CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root)"
start_replication
query_subscriber "CREATE TABLE archive (LIKE event INCLUDING ALL); INSERT INTO archive VALUES (0, 5)" "ALTER TABLE event ATTACH PARTITION archive FOR VALUES IN (0)"
query_publisher "UPDATE event SET amount = 2"
sleep 3
wait_for_subscriber 10 || fail_setup "$(print_status)"
is_control || case ${VARIANT:-} in
  column) query_subscriber "ALTER TABLE event ADD row_number serial" ;;
  update) query_subscriber "UPDATE archive SET amount = 6" ;;
  *)
    stop_applier
    "$PG_BIN/pg_dump" "$(format_dsn "$SUBSCRIBER_PORT")" >dump.sql || fail_setup "dump"
    run_pg_ctl subscriber stop
    start_server restored "$SUBSCRIBER_PORT"
    query_subscriber <dump.sql >/dev/null || fail_setup "restore"
    start_applier ;;
esac
query_publisher "UPDATE event SET amount = 3"
wait_for_subscriber 10 || fail_setup "$(print_status)"
query_publisher "TRUNCATE event"
wait_for_subscriber 5
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM archive" 1 || record_fault "the archived row is deleted; $(print_status)"
exit_with_result
