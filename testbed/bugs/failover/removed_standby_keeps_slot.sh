#!/usr/bin/env bash
# Promise: L1, R4: a running relay retains no WAL that it does not need.
# Trigger: a running standby is removed from publisher.dsn. CONTROL=1 instead lists it under another address, and VARIANT=mistake under a wrong port.
# Expected: the relay drops its physical slot there, and keeps it in the control and the variant.
# Actual: the slot stays, and retains WAL up to max_slot_wal_keep_size.
# Cause: the relay restarts with the new hosts, and never connects to the removed one again.
. "$(dirname "$0")/../lib.sh"
start_servers "listen_addresses='127.0.0.1,127.0.0.2'"
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
print_config 1 "$PUBLISHER_PORT $STANDBY_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 && wait_until 10 has_result "$STANDBY_PORT" "SELECT count(*) FROM pg_replication_slots" 1 || fail_setup "slot of the standby"
expected_count=1
if is_control; then
  sed -i 's/127.0.0.1,127.0.0.1/127.0.0.1,127.0.0.2/' pgfanout.toml
elif [ "${VARIANT:-}" = mistake ]; then
  print_config 1 "$PUBLISHER_PORT $SECOND_STANDBY_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
else
  print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml; expected_count=0
fi
wait_until 20 grep -q msg=restarting relay1.log || fail_setup "reload of the configuration"
query_publisher "INSERT INTO t VALUES (1)"; wait_for_subscriber 30 || record_fault "the subscription has stopped: $(print_status)"
actual_count=$(count_rows "$STANDBY_PORT" pg_replication_slots)
[ "$actual_count" = "$expected_count" ] || record_fault "the standby has $actual_count slots, expected $expected_count"
exit_with_result
