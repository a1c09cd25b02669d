#!/usr/bin/env bash
# Promise: R4, P5, F1: after the loss of a sole relay's disk the slots show lost, and resync restores replication; a dsn works as in libpq.
# Trigger: publisher.dsn lists two addresses of the primary, such as a virtual IP address and its own, and the sole relay loses its disk.
#   The control lists one address.
# Expected: the slot shows lost, and resync starts a new change log.
# Actual: the relay stays rebuilding with "another relay named relay1 uses this database", and the slot never shows lost.
# Cause: requireNoOtherDeployment in internal/relay/rebuild.go counts poll connections (CountRelayProcesses), and a relay has one for each address.
. "$(dirname "$0")/../lib.sh"
start_servers "listen_addresses='127.0.0.1,127.0.0.2'"
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
is_control || PUBLISHER_DSN="host=127.0.0.1,127.0.0.2 port=$PUBLISHER_PORT user=postgres dbname=postgres"
start_replication
stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"; rm -r relay
start_relay relay1
wait_until 30 has_state lost || { record_fault "the slot is not lost: $(print_relays)"; exit_with_result; }
"$PGFANOUT" resync s
wait_for_relay relay1; start_applier
wait_for_subscriber 20 || record_fault "wait failed after resync: $(print_status)"
exit_with_result
