#!/usr/bin/env bash
# Promise: K10 (drop applies known verdicts), P3.
# Trigger: the log exceeds max_log_size while a transaction is prepared. The applier is stopped, the transaction commits, and the operator runs drop.
#   CONTROL=1 omits the writes that exceed the limit.
# Expected: drop commits the transaction, whose verdict is in the log.
# Actual: it says "verdict unknown", and advises repeating it after the verdict, or --force, which would roll back the committed transaction.
# Cause: findVerdicts in internal/relay/verdicts.go needs the header of the deleted Prepare entry, although the verdict entry has its PrepareLSN.
. "$(dirname "$0")/../lib.sh"
start_servers
limit_change_log
set_up_publisher "CREATE TABLE payment (id int PRIMARY KEY)" "CREATE PUBLICATION p FOR TABLE payment, filler"
start_processes; require_subscriber 30
set_up_publisher "BEGIN; INSERT INTO payment VALUES (1); PREPARE TRANSACTION 'payment'"; require_subscriber 30
is_control || exceed_change_log
stop_applier
set_up_publisher "COMMIT PREPARED 'payment'"
drop_subscription() { "$PGFANOUT" drop s >drop.log 2>&1; }
wait_until 10 drop_subscription || record_fault "$(xargs -0 <drop.log)"
expect_subscriber_rows "TABLE payment" 1
exit_with_result
