#!/usr/bin/env bash
# Promise: D1 (a renamed label follows), D4 (the repair SQL resumes a stop), K9, I1.
# Trigger: the publisher is restored from a physical backup. Two erased enums are created again in the opposite order, and so have each other's
#   OIDs. After resync, a label of one is renamed. CONTROL=1 creates them in the same order.
# Expected: the label of that type changes.
# Actual: the subscription is blocked, with repair SQL that exchanges the two types. After it, the wrong columns have the new label, and the state
#   is streaming. 0.3.0 has wrong labels without a stop.
# Cause: internal/apply/store/bindings.go (ReplacePublisher) keeps the recorded OIDs if the system identifier is equal, although a restore or an
#   asynchronous failover assigns OIDs again.
. "$(dirname "$0")/../lib.sh"
create_schema() {
  set_up_publisher "CREATE TYPE $1 AS ENUM ('open'); CREATE TYPE $2 AS ENUM ('open');
    CREATE TABLE orders (id int PRIMARY KEY, status order_status, payment payment_status); INSERT INTO orders VALUES (1, 'open', 'open');
    CREATE TABLE payments (id int PRIMARY KEY, status payment_status); INSERT INTO payments VALUES (1, 'open')"
}
start_servers
query_both "CREATE TABLE other (id int PRIMARY KEY)"
set_up_publisher "CREATE PUBLICATION p FOR ALL TABLES"
start_replication
run_pg_ctl publisher stop; cp -a publisher backup; run_pg_ctl publisher start
create_schema order_status payment_status
wait_for_subscriber 30 || fail_setup "wait before the restore"
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"
run_pg_ctl publisher stop; rm -r publisher relay; mv backup publisher; run_pg_ctl publisher start
if is_control; then create_schema order_status payment_status; else create_schema payment_status order_status; fi
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
run_resync() { "$PGFANOUT" resync s >>resync.log 2>&1; }
wait_until 20 run_resync || fail_setup resync
start_applier
wait_for_subscriber 30 || fail_setup "wait after resync"
set_up_publisher "ALTER TYPE order_status RENAME VALUE 'open' TO 'closed'"
if ! wait_for_subscriber 8; then
  record_fault "wait failed: $(print_status)"
  query_subscriber "$(get_status_field error | sed 's/.*schema: //')"
  wait_for_subscriber 15
fi
expect_equal_rows "SELECT orders.status, payment, payments.status FROM orders, payments"
exit_with_result
