#!/usr/bin/env bash
# Promise: C7, D1, D2 (attributes follow, also across a resync; a dropped one is retired).
# Trigger: the subscriber has retired a dropped attribute of a composite type. At any later time, a resync skips ADD ATTRIBUTE.
#   VARIANT=returning adds the attribute while the table is unpublished. CONTROL=1 omits DROP ATTRIBUTE.
#   VARIANT=upgrade retires the attribute under 0.3.0, which does not record that. VARIANT=immediate does too, and no new applier precedes the resync.
# Expected: the type gets the attribute, as in the control, or the stop has repair SQL that resumes the subscription.
# Actual: the copy stays blocked with "would round or truncate", names no attribute and has no repair SQL.
# Cause: listMissedFields in internal/apply/ddl/types.go requires that the subscriber's fields are a prefix of the publisher's.
. "$(dirname "$0")/../lib.sh"
read_repair_sql() { repair_sql=$(get_status_field 'failure.repair_sql // ""'); [ -n "$repair_sql" ]; }
start_servers
query_publisher "CREATE TYPE address AS (street text, fax text, city text); CREATE TABLE customer (id int PRIMARY KEY, address address);
  CREATE TABLE other (id int PRIMARY KEY); INSERT INTO customer VALUES (1, '(a,b,c)'); CREATE PUBLICATION p FOR TABLE customer, other" || fail_setup schema
current_binary=$PGFANOUT
case ${VARIANT:-} in upgrade | immediate) PGFANOUT=${PGFANOUT_0_3_0:?} ;; esac
start_replication
is_control || query_publisher "ALTER TYPE address DROP ATTRIBUTE fax"
wait_for_subscriber 20 || fail_setup "DROP ATTRIBUTE"
[ "$PGFANOUT" = "$current_binary" ] || { stop_applier; stop_relay; PGFANOUT=$current_binary; start_relay; wait_until 30 is_relay_streaming || fail_setup upgrade; }
[ "${VARIANT:-}" != upgrade ] || { start_applier; require_subscriber; }
ADDITION_SQL="ALTER TYPE address ADD ATTRIBUTE country text; UPDATE customer SET address.country = 'd'"
if [ "${VARIANT:-}" = returning ]; then
  query_publisher "ALTER PUBLICATION p DROP TABLE customer" "$ADDITION_SQL" "ALTER PUBLICATION p ADD TABLE customer" || fail_setup "ADD ATTRIBUTE"
else
  [ "${VARIANT:-}" = immediate ] || stop_applier
  query_publisher "$ADDITION_SQL" && "$PGFANOUT" resync s >resync.log 2>&1 || fail_setup resync
  start_applier
fi
if ! wait_until 8 wait_for_subscriber 20; then
  wait_until 10 read_repair_sql && query_subscriber "$repair_sql" && wait_until 20 wait_for_subscriber 10 || { record_fault "stopped: $(print_status)"; exit_with_result; }
fi
has_result "$SUBSCRIBER_PORT" "SELECT (address).city, (address).country FROM customer" "c|d" || record_fault "customer has the rows $(query_subscriber "TABLE customer")"
exit_with_result
