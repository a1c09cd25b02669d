#!/usr/bin/env bash
# Promise: P1, T7 (a commit follows the publications at that commit).
# Trigger: an outbox enters a publication with publish = 'insert'. Before its copy takes a snapshot, a row is inserted, and a consumer clears its payload by
#   an UPDATE. Here the applier is stopped; a backlog has the same effect. CONTROL=1 lets the copy end first.
# Expected: the published INSERT arrives with its payload, as it does if the row is also deleted, or the subscription stops.
# Actual: the payload is NULL. The state is streaming, and wait exits with 0.
# Cause: trackRow in internal/relay/stream/keptrows.go considers only unpublished DELETE and TRUNCATE, so the snapshot's version of an updated row stays.
. "$(dirname "$0")/lib.sh"
start_servers
query_both "CREATE TABLE audit (id int PRIMARY KEY)" "CREATE TABLE outbox (id int PRIMARY KEY, payload text)"
set_up_publisher "CREATE PUBLICATION p FOR TABLE audit WITH (publish = 'insert')"
start_processes; require_subscriber
stop_applier
set_up_publisher "ALTER PUBLICATION p ADD TABLE outbox"
if is_control; then start_applier; require_subscriber; stop_applier; fi
set_up_publisher "INSERT INTO outbox VALUES (1, 'event')" "UPDATE outbox SET payload = NULL"
start_applier
exit_if_stopped 30
check_subscriber_rows "TABLE outbox" "1|event"
exit_with_result
