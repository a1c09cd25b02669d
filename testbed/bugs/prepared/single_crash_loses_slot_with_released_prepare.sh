#!/usr/bin/env bash
# Promise: R1, P3, B6: a crash of the subscriber loses no slot, and a PREPARE survives it. K9: `resync --table` keeps the slot.
# Trigger: the slot has given up a PREPARE that is older than the subscriber's checkpoints. The applier's role cannot read files. The subscriber
#   has a local write and a checkpoint, and crashes ONCE under the running applier. The table has a subscriber-only column.
#   VARIANT=insert_only has publish = 'insert' instead, and VARIANT=two_prepares a second transaction in doubt. CONTROL=1 omits the crash.
# Expected: the intact transaction commits; or the subscription stops, and its printed remedy keeps the slot.
# Actual: the applier rolls the transaction back, and is blocked with the remedy `resync s --table public.t`. That command loses the slot.
#   With two_prepares the first commit loses it.
# Cause: readNewBackupLabel distrusts every checkpoint. ListCopyablePrepares refuses any pending copy that names a table, also the requested one.
. "$(dirname "$0")/../lib.sh"
VARIANT=${VARIANT:-}
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE padding (data text)"
query_publisher "CREATE PUBLICATION p FOR TABLE t, padding" "INSERT INTO t VALUES (0)"
[ "$VARIANT" != insert_only ] || query_publisher "ALTER PUBLICATION p SET (publish = 'insert')"
query_subscriber "CREATE ROLE applier LOGIN; GRANT CREATE ON DATABASE postgres TO applier; GRANT SET ON PARAMETER session_replication_role TO applier" \
  "ALTER TABLE t OWNER TO applier; ALTER TABLE padding OWNER TO applier; CREATE TABLE report (id int)"
printf '%s\n' 'max_log_size = "16MiB"' "[publisher]" "dsn = \"$(format_dsn "$PUBLISHER_PORT")\"" "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" \
  'data_directory = "relay"' 'segment_size = "1MiB"' "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT") user=applier\"" >pgfanout.toml
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
[ -n "$VARIANT" ] || query_subscriber "ALTER TABLE t ADD note text" "UPDATE t SET note = 'local'"
[ "$VARIANT" != two_prepares ] || query_publisher "BEGIN; INSERT INTO t VALUES (2); PREPARE TRANSACTION 'other'"
prepare_lsn=$(query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'" "SELECT pg_current_wal_lsn()")
until has_floor_above "$prepare_lsn"; do insert_padding 2500; wait_for_subscriber 30 || fail_setup padding; query_subscriber CHECKPOINT; sleep 1; done
query_subscriber "INSERT INTO report SELECT generate_series(1, 100)" CHECKPOINT
is_control || run_pg_ctl subscriber -m immediate restart || fail_setup "crash the subscriber"
insert_padding 1; wait_until 20 is_current_or_in_state lost
query_publisher "COMMIT PREPARED 'payment'"
wait_until 20 is_current_or_in_state lost blocked
if has_state blocked; then print_status; "$PGFANOUT" resync s --table public.t; wait_until 20 is_current_or_in_state lost; fi
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t WHERE id = 1" 1 || record_fault "the transaction has not committed: $(print_status)"
exit_with_result
