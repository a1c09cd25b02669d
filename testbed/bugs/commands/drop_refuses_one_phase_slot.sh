#!/usr/bin/env bash
# Promise: K10: drop refuses only transactions that are in doubt on the subscriber.
# Trigger: a subscription with two_phase = false has no dsn in the file, its relay has restarted, and the publisher has a prepared
#   transaction. CONTROL=1 omits that transaction.
# Expected: the slot is dropped, because such a subscriber never prepares a transaction.
# Actual: "its subscriber may hold prepared transaction "g"".
# Cause: checkNoPrepared (cli/drop.go) ignores the slot's two_phase.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE parcel"
SUBSCRIPTION_KEYS="two_phase = false" start_replication
is_control || query_publisher "BEGIN; INSERT INTO parcel VALUES (1); PREPARE TRANSACTION 'g'"
wait_for_subscriber 10 || fail_setup prepare
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"
sed -i "/port=$SUBSCRIBER_PORT/d" pgfanout.toml
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
wait_until 15 is_relay_streaming || fail_setup "restart the relay"
"$PGFANOUT" drop s || record_fault "drop refused a slot with two_phase = false"
exit_with_result
