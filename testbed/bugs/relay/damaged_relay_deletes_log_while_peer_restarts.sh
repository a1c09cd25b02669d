#!/usr/bin/env bash
# Promise: R4 (a damaged relay refills from a peer), R3 (relays hold identical entries), R2.
# Trigger: an applier finds one flipped bit in relay1's backlog while the intact relay2 is restarting. In the control, relay2 runs.
# Expected: relay1 refills when relay2 is back, and then serves the backlog alone.
# Actual: relay1 deletes the damaged segment and all intact ones before it, shows `streaming`, and never refills. The backlog has one copy.
# Cause: repairLog (internal/relay/rebuild.go:191, 207) clears the corruption and deletes the log if no peer is streaming at that moment.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, value bytea)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
RELAY_KEYS='segment_size = "4MiB"' print_config 2 >pgfanout.toml
start_relay relay1; start_relay relay2; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
wait_for_relay relay1; wait_for_relay relay2; stop_applier
for index in 1 2 3 4 5; do query_publisher "$(format_insert t $((index * 5000)) $((index * 5000 + 4999)))"; done
wait_for_checkpoint relay1; wait_for_checkpoint relay2
flip_bit "$(compgen -G 'relay1/log/*.segment' | sort | head -n 1)" 100000
is_control || stop_relay relay2
print_config 1 >first_relay.toml; PGFANOUT_CONFIG=first_relay.toml start_applier
wait_until 30 grep -q corrupt relay1.log || fail_setup "relay1 did not read the damaged block"
stop_applier
is_control || { wait_until 10 grep -q "change log is corrupt" relay1.log; sleep 1; start_relay relay2; }
wait_for_relay relay2
has_backlog() { has_result "$PUBLISHER_PORT" "SELECT '$(get_relay_field relay1 floor_lsn)' BETWEEN '0/1'::pg_lsn AND restart_lsn FROM pgfanout.slots" t; }
wait_until 40 has_backlog || record_fault "relay1 lacks the log from restart_lsn $(query_publisher "SELECT restart_lsn FROM pgfanout.slots"): $(print_relays)"
exit_with_result
