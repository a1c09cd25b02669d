#!/usr/bin/env bash
# Promise: A6 (uninstall removes the schema pgfanout on the subscribers, and keeps only what another configuration has there).
# Trigger: a subscription is dropped and its table removed from the file, as the manual says. Another subscription writes the same database,
#   as after a change of the name. The operator later runs uninstall. CONTROL=1 keeps the dropped subscription in the file.
# Effect: the schema pgfanout stays on the subscriber with all its tables and functions, although uninstall lists it and reports its removal.
# Cause: `drop` keeps the subscription's row in pgfanout.subscriptions, and RemoveSubscription in internal/apply/store/uninstall.go counts that
#   row as another user of the schema.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE parcel (id int PRIMARY KEY)"
set_up_publisher "CREATE PUBLICATION p FOR TABLE parcel"
start_replication
stop_applier
"$PGFANOUT" drop s || fail_setup drop
stop_relay
is_control || sed -i '/^\[\[subscription\]\]/,$d' pgfanout.toml
printf '%s\n' "[[subscription]]" 'name = "successor"' 'publications = ["p"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT")\"" >>pgfanout.toml
start_relay
"$PGFANOUT" apply successor >>applier.log 2>&1 & APPLIER_PID=$!
wait_until 30 "$PGFANOUT" wait successor --timeout 5s >wait.log 2>&1 || fail_setup "subscription successor"
stop_applier; stop_relay
"$PGFANOUT" uninstall || fail_setup uninstall
has_result "$SUBSCRIBER_PORT" "SELECT to_regnamespace('pgfanout')" "" ||
  record_fault "the subscriber still has the schema pgfanout, for subscription $(query_subscriber "SELECT name FROM pgfanout.subscriptions")"
exit_with_result
