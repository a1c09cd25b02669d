#!/usr/bin/env bash
# Promise: T6, D4, D6; journal/bug-rewrite-fires-triggers.md rejects a fix by which a masking trigger would lose its effect.
# Trigger: an AFTER INSERT replica trigger masks the card number of its row by an UPDATE. The publisher adds a column with a volatile default.
#   VARIANT=conversion changes the type of card_number instead. CONTROL=1 omits the DDL.
# Expected: the numbers stay masked, as with 0.3.0, or the subscription stops.
# Actual: every row has its full card number, and the state is streaming.
# Cause: Suspension.MayChangeRows (internal/apply/ddl/replacement.go) covers only BEFORE triggers. rejectRefill (internal/apply/replacement.go)
#   therefore requests a copy, which writes by UPDATE; in the variant installRefill does not compare the converted column.
. "$(dirname "$0")/lib.sh"
start_servers
query_both "CREATE TABLE payment (id int PRIMARY KEY, card_number text)"
set_up_publisher "CREATE PUBLICATION p FOR TABLE payment"
create_replica_trigger payment "AFTER INSERT" "UPDATE payment SET card_number = '****' || right(card_number, 4) WHERE id = NEW.id; RETURN NULL"
start_processes
set_up_publisher "INSERT INTO payment VALUES (1, '11112222')"
require_subscriber; has_result "$SUBSCRIBER_PORT" "SELECT card_number FROM payment" '****2222' || fail_setup "the trigger has not masked the value"
alteration="ADD token uuid DEFAULT gen_random_uuid()"; [ "${VARIANT:-}" != conversion ] || alteration="ALTER card_number TYPE varchar(19)"
is_control || set_up_publisher "ALTER TABLE payment $alteration"
exit_if_stopped
card_number=$(query_subscriber "SELECT card_number FROM payment")
[ "$card_number" = '****2222' ] || record_fault "card_number: expected ****2222, actual $card_number; state: $(get_status_field state)"
exit_with_result
