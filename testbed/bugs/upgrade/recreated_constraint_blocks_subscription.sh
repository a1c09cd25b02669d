#!/usr/bin/env bash
# Promise: P1, D1, T6.
# Trigger: a transaction drops a constraint and adds it again, as an idempotent migration does, and no row violates it meanwhile. VARIANT selects the
#   subscriber: one with a deferred_trigger (default), a role that owns the table without_create on its schema, or a CHECK of now() that returns not_valid.
#   CONTROL=1 omits the DDL.
# Expected: the transaction is applied, as with 0.3.0.
# Actual: the subscription is blocked, "does not fit the new type of a column or the new rows", and the repair SQL drops the constraint for good.
# Cause: suspendRecreated in internal/apply/recreated.go always drops the constraint, although restoreSuspended cannot add it while trigger events
#   are pending, without CREATE, or as valid.
. "$(dirname "$0")/../operator/lib.sh"
start_servers
VARIANT=${VARIANT:-deferred_trigger} constraint="UNIQUE (code)" suffix= write="UPDATE orders SET code = 2;"
[ "$VARIANT" = not_valid ] && constraint="CHECK (due_time > now())" suffix="NOT VALID" write=
query_both "CREATE TABLE orders (id int PRIMARY KEY, code int, due_time timestamptz, CONSTRAINT rule $constraint)"
query_publisher "CREATE PUBLICATION p FOR TABLE orders"
case $VARIANT in
  deferred_trigger) query_subscriber "CREATE FUNCTION check_order() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'" \
    "CREATE CONSTRAINT TRIGGER check_order AFTER UPDATE ON orders INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION check_order()" \
    "ALTER TABLE orders ENABLE ALWAYS TRIGGER check_order" ;;
  without_create) SUBSCRIBER_DSN="host=127.0.0.1 port=$SUBSCRIBER_PORT user=pgfanout dbname=postgres"
    query_subscriber "CREATE ROLE pgfanout LOGIN" "CREATE SCHEMA pgfanout AUTHORIZATION pgfanout" \
      "GRANT SET ON PARAMETER session_replication_role TO pgfanout" "ALTER TABLE orders OWNER TO pgfanout" ;;
esac || fail_setup "prepare the subscriber"
write_config; start_relay; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
query_publisher "INSERT INTO orders VALUES (1, 1, now() + '5 s')"
wait_for_subscriber 30 || fail_setup "first row"
[ "$VARIANT" != not_valid ] || sleep 5
is_control || query_publisher "BEGIN; ALTER TABLE orders DROP CONSTRAINT rule; $write ALTER TABLE orders ADD CONSTRAINT rule $constraint $suffix; COMMIT"
wait_for_subscriber 10 || record_fault "$(print_status)"
exit_with_result
