#!/usr/bin/env bash
# Promise: R1: a killed relay and a failover to a standby that has every commit lose no slot.
# Trigger: a standby is built while the only relay is down, and is promoted before that returns. CONTROL=1 kills the relay 3 s after the base backup.
# Expected: the subscription continues.
# Actual: every slot is explicitly lost.
# Cause: a base backup has no WAL from before its start, and the relay's last checkpoint precedes that.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
print_config 1 "$PUBLISHER_PORT $STANDBY_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
is_control || stop_relay relay1 KILL
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
! is_control || { sleep 3; stop_relay relay1 KILL; }
query_publisher "INSERT INTO t VALUES (1)"; wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"
run_pg_ctl publisher -m immediate stop; promote_standby "$STANDBY_PORT"
start_relay relay1
wait_for_subscriber 30 || record_fault "the subscription has stopped: $(print_status)"
exit_with_result
