#!/usr/bin/env bash
# Promise: P1, I1, I2: commits reach a streaming subscriber, and it loses only the rows that the publisher has removed.
# Trigger: a PostgreSQL 17 or 18 publisher hides a prepared transaction with DDL after a crash in a checkpoint. A query reads the catalog rows
#   meanwhile, so the DDL has no effect when the transaction reappears and commits. The DDL is DETACH PARTITION, with VARIANT=column
#   DROP COLUMN, and with VARIANT=publication ALTER PUBLICATION DROP TABLE. CONTROL=1 crashes after the checkpoint.
# Expected: the subscriber follows the publisher's actual catalog, or is lost or stopped until a resync.
# Actual: it applies the DDL and stays streaming. It deletes the partition's rows, or gets no further values of the column or rows of the table.
# Cause: commitRestoredPrepare in internal/decode/lostprepare.go commits the transaction's catalog changes to the mirror, although
#   hint bits have undone them on the publisher, as they do with its rows.
. "$(dirname "$0")/../lib.sh"
case ${VARIANT:-} in
  column) DDL_SQL="ALTER TABLE t DROP COLUMN value" ;;
  publication) DDL_SQL="ALTER PUBLICATION p DROP TABLE t" ;;
  *) DDL_SQL="ALTER TABLE t DETACH PARTITION t_1" ;;
esac
start_servers wal_keep_size=256MB
query_both "CREATE TABLE t (id int PRIMARY KEY, value text) PARTITION BY RANGE (id)" "CREATE TABLE t_1 PARTITION OF t FOR VALUES FROM (0) TO (100)" \
  "CREATE TABLE other (id int PRIMARY KEY)"
query_publisher "INSERT INTO t VALUES (1, 'a')" "CREATE PUBLICATION p FOR TABLE t, other WITH (publish_via_partition_root)"
insert_row() { query_publisher "INSERT INTO t_1 SELECT * FROM json_populate_record(NULL::t_1, '{\"id\": $1, \"value\": \"b\"}')"; }
start_replication
query_publisher "BEGIN; $DDL_SQL; PREPARE TRANSACTION 'migration'"
crash_in_checkpoint publisher "$PUBLISHER_PORT"
is_control || query_publisher "TABLE t" "TABLE pg_publication_tables" >/dev/null
query_publisher "INSERT INTO other VALUES (1)" CHECKPOINT
wait_for_subscriber 30 || fail_setup "row 1 of other"
run_pg_ctl publisher -m fast restart && query_publisher "COMMIT PREPARED 'migration'" && insert_row 2 || fail_setup "COMMIT PREPARED"
if ! wait_until 15 wait_for_subscriber 15; then
  print_status
  stop_applier 2>/dev/null
  wait_until 20 "$PGFANOUT" resync s
  start_applier
fi
insert_row 3
wait_until 20 wait_for_subscriber 20 || record_fault "the subscription is not current: $(print_status)"
timeout 20 "$PGFANOUT" verify s || record_fault "t_1 has $(query_publisher "TABLE t_1" | xargs) on the publisher, and t has '$(query_subscriber "TABLE t" | xargs)' on the subscriber: $(print_status)"
exit_with_result
