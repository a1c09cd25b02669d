#!/usr/bin/env bash
# Promise: D1, D4, F4: a type change follows, and does not change the meaning of the subscriber's objects.
# Trigger: both servers have CHECK (amount > 0 OR state IS NOT DISTINCT FROM 'void'), where state is citext, and the publisher widens amount.
#   No user-defined function exists. CONTROL=1 omits the type change. VARIANT=ltree uses that type.
# Expected: the constraint is the publisher's, and its rows arrive, as with 0.3.0.
# Actual: the constraint silently becomes case-sensitive, and a valid row is a conflict. With ltree the constraint is silently dropped.
# Cause: ALTER COLUMN TYPE parses the dependent constraints and indexes again, under search_path = pg_catalog, pg_temp
#   (sqlconn/settings.go) unless the table hasCode. Their text cannot qualify the operator of IS DISTINCT FROM, NULLIF or CASE.
. "$(dirname "$0")/../lib.sh"
start_servers
DEFINITION_SQL="SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'valid_amount'"
query_both "CREATE EXTENSION ${VARIANT:-citext}; CREATE TABLE payment (id int PRIMARY KEY, amount int, state ${VARIANT:-citext},
  CONSTRAINT valid_amount CHECK (amount > 0 OR state IS NOT DISTINCT FROM 'void'))"
query_publisher "INSERT INTO payment VALUES (1, 1, 'Paid'); CREATE PUBLICATION p FOR ALL TABLES"
start_replication
is_control || query_publisher "ALTER TABLE payment ALTER amount TYPE bigint"
wait_for_subscriber 10 || { record_fault "$(print_status)"; exit_with_result; }
has_result "$SUBSCRIBER_PORT" "$DEFINITION_SQL" "$(query_publisher "$DEFINITION_SQL")" || record_fault "the constraint is now: $(query_subscriber "$DEFINITION_SQL")"
[ -n "${VARIANT:-}" ] || query_publisher "INSERT INTO payment VALUES (2, 0, 'Void')"
wait_for_subscriber 5 || record_fault "$(print_status)"
exit_with_result
