#!/usr/bin/env bash
# Promise: K9, D5: resync hands the tables of the slice to the subscription, and replaces their rows.
# Trigger: the partitions of a table are published under their own names. pgfanout is uninstalled and installed again, and the
#   operator runs resync, as status advises.
#   CONTROL=1 publishes through the root.
# Expected: the copy replaces the rows.
# Actual: blocked: "table public.event: its name belongs to an object of the subscriber's own", with repair SQL that renames the parent.
#   After that SQL the subscriber has no table event.
# Cause: claimParent (apply/alter/parents.go) runs before the partitions are claimed, and findClaimRefusal ignores isHandedOver for a parent with rows.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1, 2)"
is_control && IS_VIA_ROOT=true || IS_VIA_ROOT=false
query_publisher "INSERT INTO event VALUES (1); CREATE PUBLICATION p FOR TABLE event WITH (publish_via_partition_root = $IS_VIA_ROOT)"
query_subscriber "CREATE VIEW report AS SELECT * FROM event"
start_replication
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"
"$PGFANOUT" uninstall >uninstall.log && rm -r relay || fail_setup uninstall
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
start_applier
wait_until 20 has_state blocked 2>/dev/null || fail_setup "the first copy was not refused"
"$PGFANOUT" status | tail -n 5
"$PGFANOUT" resync s || fail_setup resync
if ! wait_for_subscriber 8; then
  record_fault "$(print_status)"
  "$PGFANOUT" resync s --table public.event
  query_subscriber "$(get_status_field failure.repair_sql)"
  query_publisher "INSERT INTO event VALUES (2)"
  wait_for_subscriber 10 || record_fault "after the repair SQL: $(print_status)"
  has_result "$SUBSCRIBER_PORT" "SELECT (SELECT count(*) FROM event), (SELECT count(*) FROM report)" "2|2" || record_fault "after the repair SQL, the parent or its view lacks rows"
fi
exit_with_result
