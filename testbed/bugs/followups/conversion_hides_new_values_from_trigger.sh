#!/usr/bin/env bash
# Promise: T6 (replica triggers fire for every change), D4 (DDL that changes the meaning of local data stops).
# Trigger: an AFTER replica trigger maintains the sum of a column. The publisher converts that column with USING amount * 100, and later
#   deletes a row. CONTROL=1 omits the conversion.
# Expected: the sum follows, as with 0.3.0, or the subscription stops.
# Actual: the trigger never sees the new values, so the sum is -1009.20 instead of 2040. The state is streaming.
# Cause: installRefill (internal/apply/replacement.go) excludes converted columns from its comparison unless a BEFORE trigger exists,
#   even if the values do not equal the casts of the previous ones.
. "$(dirname "$0")/lib.sh"
start_servers
query_both "CREATE TABLE payment (id int PRIMARY KEY, amount numeric(10, 2))"
set_up_publisher "CREATE PUBLICATION p FOR TABLE payment"
set_up_subscriber "CREATE TABLE balance AS SELECT 0::numeric AS total"
create_replica_trigger payment "AFTER INSERT OR UPDATE OR DELETE" "UPDATE balance SET total = total + coalesce(NEW.amount, 0) - coalesce(OLD.amount, 0); RETURN NULL"
start_processes
set_up_publisher "INSERT INTO payment VALUES (1, 10.40), (2, 20.40)"; require_subscriber
is_control || set_up_publisher "ALTER TABLE payment ALTER amount TYPE numeric(12, 0) USING amount * 100"
set_up_publisher "DELETE FROM payment WHERE id = 1"
exit_if_stopped
expected=$(query_subscriber "SELECT sum(amount) FROM payment")
has_result "$SUBSCRIBER_PORT" "SELECT total = $expected FROM balance" t ||
  record_fault "total: expected $expected, actual $(query_subscriber "TABLE balance"); state: $(get_status_field state)"
exit_with_result
