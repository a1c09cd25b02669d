#!/usr/bin/env bash
# Promise: U1 (data of 0.2.0 continues, with a backlog and prepared transactions), D7 (inheritance and partitions follow).
# Trigger: the upgrade from 0.2.0 has NO INHERIT in its backlog. With VARIANT=child a new inheritance child is in doubt during it, and with
#   VARIANT=partition the DROP of a partition. CONTROL=1 runs the present release from the start.
# Expected: the parent has the publisher's rows, for NO INHERIT after a stop and its repair SQL.
# Effect: `wait` succeeds, but a query of the subscriber's parent permanently has extra or missing rows. `verify` exits with 0.
# Cause: the entries of 0.2.0 lack the changes of inheritance, and the new applier commits the transaction as 0.2.0 has prepared it.
. "$(dirname "$0")/../lib.sh"
PRESENT_RELEASE=$PGFANOUT
is_control || PGFANOUT=${PGFANOUT_0_2_0:?}
start_servers
query_both "CREATE TABLE marker (id int PRIMARY KEY)"
if [ "${VARIANT:-}" = partition ]; then
  query_both "CREATE TABLE parent (id int PRIMARY KEY) PARTITION BY LIST (id)" "CREATE TABLE child PARTITION OF parent FOR VALUES IN (1)" \
    "CREATE TABLE sibling PARTITION OF parent FOR VALUES IN (2)"
else
  query_both "CREATE TABLE parent (id int PRIMARY KEY)" "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent)"
fi
query_publisher "INSERT INTO child VALUES (1)" "CREATE PUBLICATION p FOR TABLES IN SCHEMA public"
start_replication
case ${VARIANT:-} in
  child) query_publisher "BEGIN; CREATE TABLE sibling (PRIMARY KEY (id)) INHERITS (parent); INSERT INTO sibling VALUES (2); PREPARE TRANSACTION 'ddl'" ;;
  partition) query_publisher "BEGIN; DROP TABLE child; PREPARE TRANSACTION 'ddl'" ;;
  *) stop_applier; query_publisher "ALTER TABLE child NO INHERIT parent" ;;
esac
lsn=$(query_publisher "INSERT INTO marker VALUES (1)" "SELECT pg_current_wal_lsn()")
has_relay_reached_target() { has_result "$PUBLISHER_PORT" "SELECT '$("$PGFANOUT" status --json | jq -r '.relays[0].end_lsn')'::pg_lsn >= '$lsn'" t; }
wait_until 30 has_relay_reached_target || fail_setup "the relay does not reach $lsn"
if [ -n "${VARIANT:-}" ]; then wait_for_subscriber 30 || fail_setup "PREPARE"; stop_applier; fi
kill "$RELAY_PID"; wait "$RELAY_PID"
PGFANOUT=$PRESENT_RELEASE
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
start_applier
if [ -z "${VARIANT:-}" ] && ! is_control; then
  has_settled() { wait_for_subscriber 1 || has_state blocked; }
  wait_until 30 has_settled || fail_setup "neither current nor blocked"
  ! has_state blocked || query_subscriber "$(get_status_field failure.repair_sql)" || record_fault "the repair SQL fails"
fi
wait_for_subscriber 30 || record_fault "the upgrade does not continue: $(print_status)"
[ -z "${VARIANT:-}" ] || query_publisher "COMMIT PREPARED 'ddl'"
if wait_for_subscriber 20; then
  expected=$(query_publisher "SELECT array_agg(id ORDER BY id) FROM parent") actual=$(query_subscriber "SELECT array_agg(id ORDER BY id) FROM parent")
  "$PGFANOUT" verify >verify.log 2>&1; verify_exit_code=$?
  [ "$actual" = "$expected" ] || record_fault "table parent: expected '$expected', actual '$actual'; verify exits with $verify_exit_code"
else
  record_fault "the subscription does not continue after the upgrade: $(print_status)"
fi
exit_with_result
