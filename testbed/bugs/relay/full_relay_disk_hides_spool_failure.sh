#!/usr/bin/env bash
# Promise: I1: whatever makes no progress says why within 10 s.
# Trigger: the change log has a row of 30 MB, and another file leaves 10 MiB of the relay's volume free before the applier reads it. The control does not fill the volume.
# Expected: the row arrives, or `status` names the lack of space.
# Actual: the subscription is `blocked` with "EOF; read the logs of the relay". The relay shows `streaming`, and its log does not have the error.
# Cause: FinishSpooling (internal/protocol/spool.go:42) closes the connection before the error frame, and the resulting ErrClientDisconnected
#   (sender.go:56) replaces the cause, so that internal/relay/streams.go:90 logs it only at the debug level.
. "$(dirname "$0")/../lib.sh"
create_volume relay1 300M
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, value text)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
print_config 1 >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
stop_applier
query_publisher "INSERT INTO t VALUES (1, repeat('x', 30000000))"
wait_for_checkpoint relay1; wait_for_checkpoint relay1
is_control || fill_volume relay1 $((10 << 20))
start_applier
has_row_or_cause() { has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 1 || { print_status >>samples.log; "$PGFANOUT" status | grep -Eqi "space|spool|disk"; }; }
if ! wait_until 30 has_row_or_cause; then
  jq -c '{state, error}' samples.log | sort | uniq -c | sort -rn | head -n 4; print_relays; echo "lines with ENOSPC in the logs: $(cat relay1.log applier.log | grep -c "no space")"
  record_fault "no progress for 30 s, and status does not name the cause"
fi
exit_with_result
