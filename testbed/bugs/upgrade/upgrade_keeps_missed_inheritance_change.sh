#!/usr/bin/env bash
# Promise: U1 (data of 0.4.0 continues), D7 (inheritance follows), I1.
# Trigger: release 0.2.0 misses a NO INHERIT, and 0.4.0 keeps the extra link. With VARIANT=prepared a row of that child is in
#   doubt at the last upgrade, and with VARIANT=resync a copy is outstanding. With VARIANT=deliberate the operator keeps the link.
#   VARIANT=ordinary and CONTROL=1 run 0.4.0 from the start, which follows that DDL. VARIANT=column_list adds an unlinked child that does not publish a column of its parent.
# Expected: `check` names the link beforehand. The applier stops once, and continues after either answer. An undamaged subscriber neither warns nor stops.
# Actual: a query of the parent keeps the rows of its former child, and `wait` succeeds.
# Cause: no release compared the hierarchies.
. "$(dirname "$0")/../lib.sh"
current_binary=$PGFANOUT
is_damaged() { ! is_control && [ "${VARIANT:-}" != ordinary ] && [ "${VARIANT:-}" != column_list ]; }
stop_daemons() { stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"; }
start_release() { PGFANOUT=$1; "$PGFANOUT" relay relay1 >>relay.log 2>&1 & RELAY_PID=$!; }
has_settled() { wait_for_subscriber 1 || has_state blocked; }
start_servers
query_both "CREATE TABLE parent (id int PRIMARY KEY)" "CREATE TABLE child (PRIMARY KEY (id)) INHERITS (parent)"
query_subscriber "CREATE TABLE audit (id int PRIMARY KEY)" "CREATE TABLE audit_1 (id int PRIMARY KEY)" "CREATE TABLE own_child () INHERITS (parent)"
query_publisher "CREATE TABLE audit (id int PRIMARY KEY)" "CREATE TABLE audit_1 (PRIMARY KEY (id)) INHERITS (audit)" \
  "INSERT INTO child VALUES (1)" "CREATE PUBLICATION p FOR TABLES IN SCHEMA public"
if [ "${VARIANT:-}" = column_list ]; then
  query_publisher "CREATE SCHEMA other; CREATE TABLE other.wide (id int, note text); CREATE TABLE other.narrow () INHERITS (other.wide); CREATE TABLE other.equal () INHERITS (other.wide)" \
    "DROP PUBLICATION p; CREATE PUBLICATION p FOR TABLE parent, ONLY other.wide, other.narrow (id), other.equal"
  query_subscriber "CREATE SCHEMA other; CREATE TABLE other.wide (id int, note text); CREATE TABLE other.narrow (id int); CREATE TABLE other.equal () INHERITS (other.wide)"
fi
if is_damaged; then PGFANOUT=${PGFANOUT_0_2_0:?}; else PGFANOUT=${PGFANOUT_0_4_0:?}; fi
start_replication
query_publisher "ALTER TABLE child NO INHERIT parent" "CREATE TABLE sibling (PRIMARY KEY (id)) INHERITS (parent)" "INSERT INTO sibling VALUES (2)"
[ "${VARIANT:-}" != column_list ] || query_publisher "ALTER PUBLICATION p ADD TABLE sibling"
wait_for_subscriber 30 || fail_setup "DDL"
stop_daemons; start_release "$PGFANOUT_0_4_0"; start_applier
[ "${VARIANT:-}" != prepared ] || { wait_until 30 has_result "$SUBSCRIBER_PORT" "TABLE parent ORDER BY id DESC LIMIT 1" 2; query_publisher "BEGIN; INSERT INTO child VALUES (3); PREPARE TRANSACTION 'third'"; }
query_publisher "UPDATE sibling SET id = id"
wait_for_subscriber 30 || fail_setup "release 0.4.0"

"$current_binary" check >check.log 2>&1
warning_count=$(grep -c "inherits from" check.log) expected_count=0; ! is_damaged || expected_count=1
[ "$warning_count" = "$expected_count" ] || record_fault "check: expected $expected_count warnings about inheritance, actual $(cat check.log)"
stop_daemons; start_release "$current_binary"
[ "${VARIANT:-}" != resync ] || wait_until 30 "$PGFANOUT" resync s --table public.sibling 2>/dev/null || fail_setup "resync"
start_applier
wait_until 30 has_settled || fail_setup "neither current nor blocked"
expected_ids="{2}"
if is_damaged; then
  has_state blocked || record_fault "the upgraded applier does not stop"
  [ "${VARIANT:-}" != prepared ] || query_publisher "COMMIT PREPARED 'third'"
  answer_sql=$(get_status_field 'failure.repair_sql // ""')
  [ "${VARIANT:-}" != deliberate ] || answer_sql=$(get_status_field error | grep -o "SELECT pgfanout.keep_inheritance([^)]*)") expected_ids="{1,2}"
  query_subscriber "SET lock_timeout = '30s'; $answer_sql" >/dev/null || record_fault "the answer fails: $answer_sql"
else
  ! grep -q "inherits from" applier.log || record_fault "an undamaged subscriber stops: $(print_status)"
fi
wait_for_subscriber 30 || record_fault "the subscription does not continue: $(print_status)"
stop_applier; start_applier
wait_for_subscriber 30 || record_fault "the restarted applier stops: $(print_status)"
actual_ids=$(query_subscriber "SELECT array_agg(id ORDER BY id) FROM parent")
[ "$actual_ids" = "$expected_ids" ] || record_fault "table parent: expected $expected_ids, actual $actual_ids"
[ "${VARIANT:-}" = prepared ] && is_control || "$PGFANOUT" verify >verify.log 2>&1 || record_fault "verify: $(cat verify.log)"
! "$PGFANOUT" check 2>&1 | grep "inherits from" || record_fault "check repeats its warning"
exit_with_result
