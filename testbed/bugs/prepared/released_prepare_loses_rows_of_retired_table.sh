#!/usr/bin/env bash
# Promise: P1, P2, P5, B4 (a slot past the cap is loudly lost, never skipped ahead), D2 (a dropped table keeps its data).
# Trigger: two_phase = false. The log exceeds max_log_size while a transaction that wrote two tables is prepared. It commits, and one table is dropped
#   before the resulting copy takes its snapshot. Here the applier is stopped; a backlog has the same effect. CONTROL=1 omits the writes that exceed the limit.
# Expected: the retired table has the prepared row and a later one, or the subscription stops.
# Actual: it has neither, although the other half of the transaction is visible. The state is streaming, and wait exits with 0. 0.3.0 lost the slot explicitly.
# Cause: processChangedTables in internal/publication/missingrows.go excludes the table until its copy, and nothing fails if an excluded table leaves the slice first.
. "$(dirname "$0")/../lib.sh"
start_servers
limit_change_log
set_up_publisher "CREATE TABLE payment (id int PRIMARY KEY)" "CREATE TABLE ledger (id int PRIMARY KEY)" "CREATE PUBLICATION p FOR TABLE payment, ledger, filler"
SUBSCRIPTION_KEYS='two_phase = false' start_processes; require_subscriber 30
set_up_publisher "BEGIN; INSERT INTO payment VALUES (1); INSERT INTO ledger VALUES (1); PREPARE TRANSACTION 'payment'"
is_control || exceed_change_log
stop_applier
set_up_publisher "COMMIT PREPARED 'payment'" "INSERT INTO ledger VALUES (2)" "DROP TABLE ledger"
start_applier
exit_if_stopped 30
expect_subscriber_rows "SELECT (SELECT count(*) FROM payment), (SELECT count(*) FROM ledger)" "1|2"
exit_with_result
