#!/usr/bin/env bash
# Promise: U1 (data of 0.1.0 and 0.2.0 continues, with a backlog and prepared transactions), D1, D7; "a stop costs only lag" (docs/runbook.md).
# Trigger: by default, a CHECK is dropped while the relay is stopped for its upgrade from 0.2.0. In the variants, a transaction is prepared
#   during the upgrade: VARIANT=prepared drops the CHECK (0.2.0), partition creates one (0.1.0), truncate truncates a table (0.1.0).
#   CONTROL=1 runs the present release from the start.
# Expected: the rows arrive without an operator's command.
# Actual: a `conflict` with the dropped constraint; a copy `blocked` with "no partition of relation"; `blocked` as "truncated on the subscriber".
# Cause: CompleteDefinitions (internal/decode/catalog/upgrade.go) reads the constraints after the drop, so no entry has the difference, and it
#   lacks the catalog changes of a prepared transaction. The copy that adaptToVersion1Prepare requests creates no partition.
#   The file of a TRUNCATE that 0.1.0 prepared is not recorded as the applier's own.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY) PARTITION BY RANGE (id)" "CREATE TABLE orders_1 PARTITION OF orders FOR VALUES FROM (0) TO (100)" \
  "CREATE TABLE payments (id int PRIMARY KEY, amount int CONSTRAINT positive CHECK (amount > 0))"
query_publisher "INSERT INTO orders VALUES (1)" "INSERT INTO payments VALUES (1, 1)" "CREATE PUBLICATION p FOR TABLE orders, payments WITH (publish_via_partition_root = true)"
current_binary=$PGFANOUT previous_binary=${PGFANOUT_PREVIOUS:?}
case ${VARIANT:-} in
partition) migration="CREATE TABLE orders_2 PARTITION OF orders FOR VALUES FROM (100) TO (200); INSERT INTO orders VALUES (101)" ;;
truncate) migration="TRUNCATE payments; INSERT INTO payments VALUES (2, 2)" ;;
*) migration="ALTER TABLE payments DROP CONSTRAINT positive; INSERT INTO payments VALUES (2, 0)" previous_binary=${PGFANOUT_0_2_0:?} ;;
esac
is_control || PGFANOUT=$previous_binary
start_replication
[ -z "${VARIANT:-}" ] || { query_publisher "BEGIN; $migration; PREPARE TRANSACTION 'migration'"; wait_for_subscriber 5; }
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"
[ -n "${VARIANT:-}" ] || query_publisher "$migration"
PGFANOUT=$current_binary; start_relay relay1; start_applier
[ -z "${VARIANT:-}" ] || { wait_for_subscriber 10; query_publisher "COMMIT PREPARED 'migration'"; }
rows_sql="SELECT (SELECT array_agg(id ORDER BY id) FROM orders), array_agg(payments ORDER BY id) FROM payments"
if ! wait_for_subscriber 20; then
  record_fault "the subscription does not continue: $(print_status)"
elif ! has_result "$SUBSCRIBER_PORT" "$rows_sql" "$(query_publisher "$rows_sql")"; then
  record_fault "the subscriber has other rows: $(query_subscriber "$rows_sql")"
fi
exit_with_result
