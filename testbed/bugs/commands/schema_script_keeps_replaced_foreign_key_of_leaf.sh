#!/usr/bin/env bash
# Promise: K6, A5, D1: after the script of verify --schema, a promoted subscriber accepts the publisher's writes.
# Trigger: on PostgreSQL 17 the script has given the leaves of a published root its foreign key to a filtered table. The publisher
#   replaces that key by one with ON DELETE CASCADE, and the script runs again. VARIANT=dropped then drops the key on the publisher.
#   With VARIANT=inherited, the subscriber's root has a former definition at the start.
#   CONTROL=1 publishes the leaves under their own names.
# Expected: the promoted subscriber deletes a referenced row.
# Actual: promote succeeds, and the DELETE violates a key that the publisher no longer has.
# Cause: compareConstraint (cli/schemadiff/table.go) adds the new key to such a leaf without a name, beside the former one.
PG_BIN=${POSTGRES_ROOT:?}/17/bin
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE customer (id int PRIMARY KEY); CREATE TABLE shipment (id int PRIMARY KEY, customer_id int) PARTITION BY LIST (id);
  CREATE TABLE shipment_1 PARTITION OF shipment FOR VALUES IN (1)"
ADDITION="ADD CONSTRAINT shipment_customer FOREIGN KEY (customer_id) REFERENCES customer"
query_publisher "ALTER TABLE shipment $ADDITION" "INSERT INTO customer VALUES (1), (2); INSERT INTO shipment VALUES (1, 1)" \
  "CREATE PUBLICATION p FOR TABLE shipment, customer WHERE (id = 1) $(is_control || echo 'WITH (publish_via_partition_root)')" || fail_setup publication
start_replication
[ "${VARIANT:-}" != inherited ] || query_subscriber "ALTER TABLE shipment $ADDITION ON DELETE RESTRICT"
run_schema_script() { "$PGFANOUT" verify s --schema >script.sql 2>verify.log; query_subscriber <script.sql || fail_setup "the script"; }
run_migration() { query_publisher "$1" && wait_for_subscriber 20 || fail_setup "$1"; }
run_schema_script
has_result "$SUBSCRIBER_PORT" "SELECT array_agg(confdeltype) FROM pg_constraint WHERE confrelid = 'customer'::regclass" {a} || record_fault "the leaf lacks the key, or has a former one"
run_migration "ALTER TABLE shipment DROP CONSTRAINT shipment_customer, $ADDITION ON DELETE CASCADE"
run_schema_script
[ "${VARIANT:-}" != dropped ] || run_migration "ALTER TABLE shipment DROP CONSTRAINT shipment_customer"
"$PGFANOUT" promote s || fail_setup promote
query_publisher "DROP FUNCTION pgfanout.write_fence_s CASCADE" || fail_setup "remove the write fence"
STATEMENT="DELETE FROM customer"
[ "${VARIANT:-}" != dropped ] || STATEMENT="UPDATE shipment SET customer_id = 9"
query_publisher "$STATEMENT" || fail_setup "$STATEMENT"
query_subscriber "$STATEMENT" || record_fault "only the promoted subscriber rejects $STATEMENT"
exit_with_result
