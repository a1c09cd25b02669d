#!/usr/bin/env bash
# Promise: P5, M2: only a lost slot is reported as lost.
# Trigger: resync replaces the slot while the applier requests its stream. A paused proxy between the applier and the relay
#   widens that interval; CONTROL=1 pauses it without a resync.
# Expected: the applier copies the slice again.
# Actual: it first logs the state lost, and advises the resync that has just succeeded.
# Cause: runSession (apply/session.go) returns the relay's refusal of a state that the command has since deleted.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE parcel (id int PRIMARY KEY)"; query_publisher "INSERT INTO parcel VALUES (1)" "CREATE PUBLICATION p FOR TABLE parcel"
proxy_port=$((BASE_PORT + 9))
setsid socat "TCP-LISTEN:$proxy_port,bind=127.0.0.1,reuseaddr,fork,backlog=100" "TCP:127.0.0.1:$RELAY_PORT" >proxy.log 2>&1 & proxy_pid=$!
write_config; start_relay
sed "s/:$RELAY_PORT/:$proxy_port/" pgfanout.toml >applier.toml
"$PGFANOUT" apply s --config applier.toml >applier.log 2>&1 &
wait_for_subscriber 60 || fail_setup "initial copy"
for attempt in $(seq 6); do
  kill -STOP -- "-$proxy_pid" || fail_setup "pause the proxy"
  pause_time=$(query_subscriber "SELECT now()")
  wait_until 60 has_result "$SUBSCRIBER_PORT" "SELECT count(*) > 0 FROM pg_stat_activity WHERE application_name LIKE 'pgfanout apply%'
    AND backend_start > '$pause_time' AND state = 'idle' AND state_change < now() - interval '100 ms'" t || fail_setup "the applier starts no session"
  is_control || "$PGFANOUT" resync s || record_fault "resync fails"
  kill -CONT -- "-$proxy_pid"
  wait_for_subscriber 60 || { record_fault "attempt $attempt: $(cat wait.log)"; break; }
  ! grep state=lost applier.log || { record_fault "attempt $attempt: the applier has reported a loss"; break; }
done
exit_with_result
