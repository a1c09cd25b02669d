#!/usr/bin/env bash
# Promise: R4, R6, R1: after `resync` has abandoned a promoted server, the relays follow the former primary, and a refilled relay replaces its peer.
# Trigger: a promoted standby fails, and `resync` selects the former primary. relay2 is then added and refills from relay1. The abandoned server,
#   which is still in dsn, restarts, and relay1 stops. CONTROL=1 leaves the abandoned server stopped.
# Expected: relay2 refuses that server as relay1 does, and serves the subscription.
# Actual: relay2 follows the abandoned timeline and finds its data unusable. The subscription shows `lost`, and no commit arrives.
# Cause: FormerPrimaries (internal/relay/datastore/primary.go:35) is local to a relay, and clonePeer (internal/relay/rebuild.go) does not transfer
#   it, so the higher timeline wins in internal/relay/hosts/watcher.go:91.
. "$(dirname "$0")/../lib.sh"
start_servers autovacuum=off
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
print_config 1 "$PUBLISHER_PORT $STANDBY_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
sleep 2; wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"
run_pg_ctl publisher -m immediate stop; promote_standby "$STANDBY_PORT"
run_sql "$STANDBY_PORT" "INSERT INTO t VALUES (1)"
wait_for_subscriber 30 || fail_setup "failover"
stop_applier; run_pg_ctl standby -m immediate stop; run_pg_ctl publisher start
wait_until 20 has_state lost && "$PGFANOUT" resync s >resync.log 2>&1 || fail_setup "resync"
start_applier
wait_for_subscriber 30 || fail_setup "copy from the former primary"
print_config 2 "$PUBLISHER_PORT $STANDBY_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay2; wait_for_relay relay2
is_control || run_pg_ctl standby start
sleep 4; print_relays
stop_relay relay1
query_publisher "INSERT INTO t VALUES (2)"
wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT string_agg(id::text, ',') FROM t" 2 || record_fault "the commit has not arrived: $(print_status)"
exit_with_result
