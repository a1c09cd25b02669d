#!/usr/bin/env bash
# Promise: T4, I2, F4: the subscriber may have other indexes, and a copy keeps their meaning.
# Trigger: both servers have a unique index WHERE state IS DISTINCT FROM 'closed', where state is citext, and the first copy builds the
#   subscriber's indexes again. No user-defined function exists. CONTROL=1 uses <>. VARIANT=ltree uses that type.
# Expected: the index is unchanged, and the publisher's rows arrive, as with 0.3.0.
# Actual: the predicate silently becomes case-sensitive, and a valid row stops the subscription with a duplicate key.
#   With ltree the copy is blocked with "operator does not exist".
# Cause: the copy runs the result of pg_get_indexdef with search_path = pg_catalog, pg_temp (sqlconn/settings.go). That text cannot
#   qualify the operator of IS DISTINCT FROM, NULLIF or CASE.
. "$(dirname "$0")/../lib.sh"
start_servers
is_control && OPERATOR="<>" || OPERATOR="IS DISTINCT FROM"
DEFINITION_SQL="SELECT pg_get_indexdef('open_shipment'::regclass)"
query_both "CREATE EXTENSION ${VARIANT:-citext}; CREATE TABLE shipment (id int PRIMARY KEY, truck int, state ${VARIANT:-citext});
  CREATE UNIQUE INDEX open_shipment ON shipment (truck) WHERE state $OPERATOR 'closed'"
query_publisher "INSERT INTO shipment SELECT g, g, 'Closed' FROM generate_series(1, 100000) g; ANALYZE; CREATE PUBLICATION p FOR ALL TABLES"
print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1
start_applier
wait_for_subscriber 15 || { record_fault "$(print_status)"; exit_with_result; }
has_result "$SUBSCRIBER_PORT" "$DEFINITION_SQL" "$(query_publisher "$DEFINITION_SQL")" || record_fault "the index is now: $(query_subscriber "$DEFINITION_SQL")"
[ -n "${VARIANT:-}" ] || query_publisher "INSERT INTO shipment VALUES (0, 1, 'Open')"
wait_for_subscriber 5 || record_fault "$(print_status)"
exit_with_result
