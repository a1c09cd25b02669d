#!/usr/bin/env bash
# Promise: U1 (data continues after an upgrade, with prepared transactions), C1, D2.
# Trigger: pgfanout is upgraded from 0.3.0 while a prepared transaction drops a table (or removes it from the publication). After the commit,
#   a table of that name is published again. CONTROL=1 commits before the upgrade.
# Expected: the table is replicated again.
# Actual: the subscription is blocked, "it has rows that were written on the subscriber", although nobody has written there.
# Cause: internal/apply/store/migrations/006_local_rows.sql cannot see the prepared row of owned_objects, so retirement_writers lacks its XID.
. "$(dirname "$0")/../lib.sh"
[ -x "${PGFANOUT_0_3_0:-}" ] || fail_setup "PGFANOUT_0_3_0 must be the binary of release 0.3.0"
CURRENT_PGFANOUT=$PGFANOUT PGFANOUT=$PGFANOUT_0_3_0
start_servers
query_publisher "CREATE TABLE orders (id int PRIMARY KEY)" "INSERT INTO orders VALUES (1)" "CREATE PUBLICATION p FOR TABLE orders"
start_replication
query_publisher "BEGIN; DROP TABLE orders; PREPARE TRANSACTION 'migration'"
is_control && query_publisher "COMMIT PREPARED 'migration'"
require_subscriber 20
stop_applier; stop_relay; PGFANOUT=$CURRENT_PGFANOUT; start_relay; start_applier; require_subscriber 20
is_control || query_publisher "COMMIT PREPARED 'migration'"
require_subscriber 20
query_publisher "CREATE TABLE orders (id int PRIMARY KEY)" "INSERT INTO orders VALUES (2)" "ALTER PUBLICATION p ADD TABLE orders"
wait_for_subscriber 10 || record_fault "$(print_status)"
expect_equal_rows "TABLE orders"
exit_with_result
