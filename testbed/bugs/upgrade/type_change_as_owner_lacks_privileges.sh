#!/usr/bin/env bash
# Promise: D1 (type changes follow), S3 (the listed grants suffice).
# Trigger: the applier is a superuser, an ordinary role owns the table, which has no user-defined code, and the publisher widens a column. VARIANT selects
#   what the owner lacks: REFERENCES for a foreign_key (default), USAGE on the schema of an operator_class, a partition, or the table of an event_trigger.
#   CONTROL=1 leaves the table to the superuser.
# Expected: the change is applied, as with 0.3.0.
# Actual: the subscription is blocked, "the subscriber refused a schema change: permission denied for table customers".
# Cause: confineStatement in internal/apply/ddlowner.go runs ALTER COLUMN TYPE as the owner whenever canUseOwner holds, and the server checks
#   privileges again for each object that it rebuilds.
. "$(dirname "$0")/../operator/lib.sh"
start_servers
definition="CREATE TABLE orders (id int PRIMARY KEY, customer varchar(10))"
query_publisher "$definition" "INSERT INTO orders VALUES (1, 'a')" "CREATE PUBLICATION p FOR TABLE orders"
case ${VARIANT:-foreign_key} in
  foreign_key) query_subscriber "$definition" "CREATE TABLE customers (name text PRIMARY KEY)" "INSERT INTO customers VALUES ('a')" \
    "ALTER TABLE orders ADD FOREIGN KEY (customer) REFERENCES customers" ;;
  operator_class) query_subscriber "$definition" "CREATE SCHEMA extensions" "CREATE EXTENSION pg_trgm SCHEMA extensions" \
    "CREATE INDEX ON orders USING gin (customer extensions.gin_trgm_ops)" ;;
  partition) query_subscriber "$definition PARTITION BY RANGE (id)" "CREATE TABLE orders_default PARTITION OF orders DEFAULT" ;;
  event_trigger) query_subscriber "$definition" "CREATE TABLE ddl_audit (tag text)" \
    "CREATE FUNCTION record_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.ddl_audit VALUES (tg_tag); END'" \
    "CREATE EVENT TRIGGER audit ON ddl_command_end WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION record_ddl()" "ALTER EVENT TRIGGER audit ENABLE ALWAYS" ;;
esac || fail_setup "create the subscriber's schema"
is_control || query_subscriber "CREATE ROLE application" "ALTER TABLE orders OWNER TO application"
start_replication
query_publisher "ALTER TABLE orders ALTER customer TYPE varchar(20)"
wait_for_subscriber 10 || record_fault "$(print_status)"
exit_with_result
