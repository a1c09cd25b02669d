#!/usr/bin/env bash
# Promise: P1, P3, R1: a crash of the subscriber loses neither a slot nor the rows of a prepared transaction.
# Trigger: the slot gives up a PREPARE at max_log_size, and a PostgreSQL 17 or 18 subscriber then crashes twice without an applier, whose role
#   cannot read files. VARIANT=rollback has that verdict. The table leaves the publication before the crashes with VARIANT=departed,
#   and is dropped after the commit with VARIANT=dropped. CONTROL=1 omits the crashes.
# Expected: the transaction stays prepared until its verdict, and a copy delivers its outcome. If the table is gone, the slot may be explicitly lost.
# Actual: the slot is lost when the applier starts.
# Cause: Sequencer.Start rolls back each unproven transaction, and findReleasedPrepare accepts no copy in place of its PREPARE.
. "$(dirname "$0")/../lib.sh"
VARIANT=${VARIANT:-}
is_current_or_lost() { has_state lost || wait_for_subscriber 1; }
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE padding (data text)"
query_publisher "CREATE PUBLICATION p FOR TABLE t, padding" "INSERT INTO t VALUES (0)"
TOP_KEYS='max_log_size = "16MiB"' RELAY_KEYS='segment_size = "1MiB"' print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
use_ordinary_role; query_subscriber "ALTER TABLE padding OWNER TO applier"
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
prepare_lsn=$(query_publisher "BEGIN; DELETE FROM t; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'" "SELECT pg_current_wal_lsn()")
until has_floor_above "$prepare_lsn"; do
  insert_random_rows "$PUBLISHER_PORT" padding 2500; wait_for_subscriber 30 || fail_setup padding; sleep 1
done
[ "$VARIANT" != departed ] || { query_publisher "ALTER PUBLICATION p DROP TABLE t"; wait_for_subscriber 30 || fail_setup departure; }
stop_applier
is_control || for _ in 1 2; do run_pg_ctl subscriber -m immediate restart || fail_setup "crash the subscriber"; done
start_applier
insert_random_rows "$PUBLISHER_PORT" padding 1
wait_for_subscriber 60 && has_result "$SUBSCRIBER_PORT" "SELECT gid FROM pg_prepared_xacts" payment ||
  { record_fault "the transaction in doubt is not prepared: $(print_status)"; exit_with_result; }
stop_applier
if [ "$VARIANT" = rollback ]; then verdict=ROLLBACK expected=0; else verdict=COMMIT expected=1; fi
query_publisher "$verdict PREPARED 'payment'"
[ "$VARIANT" != dropped ] || query_publisher "DROP TABLE t"
end_lsn=$(query_publisher "SELECT pg_current_wal_lsn()")
has_decoded_all() { has_result "$PUBLISHER_PORT" "SELECT '$(get_relay_field relay1 end_lsn)' >= '$end_lsn'::pg_lsn" t; }
insert_random_rows "$PUBLISHER_PORT" padding 1; wait_until 30 has_decoded_all || fail_setup "decode the verdict"
start_applier
wait_until 60 is_current_or_lost || record_fault "the subscription has stalled: $(print_status)"
if has_state lost; then
  print_status; [ "$VARIANT" = departed ] || [ "$VARIANT" = dropped ] || record_fault "the slot is lost"
else
  actual=$(query_subscriber "SELECT string_agg(id::text, ' '), (SELECT count(*) FROM pg_prepared_xacts), (SELECT count(*) FROM padding) FROM t")
  expected+="|0|$(count_rows "$PUBLISHER_PORT" padding)"
  [ "$actual" = "$expected" ] || record_fault "keys, prepared count and padding row count: expected $expected, actual $actual"
fi
exit_with_result
