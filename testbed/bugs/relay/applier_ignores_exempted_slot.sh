#!/usr/bin/env bash
# Promise: a stop names a remedy that works; status says "the applier retries by itself", and the manual requires a restart only
#   after a change to a process's own table.
# Trigger: an applier that runs without `up` is blocked beside a logical slot of its subscriber, at its first start or after an
#   upgrade, and the operator lists that slot in ignored_logical_slots as advised. CONTROL=1 also restarts the applier.
# Expected: the subscription resumes, or status says that the applier needs a restart.
# Actual: check finds no error any more, but the subscription stays blocked with the same advice.
# Cause: CheckDownstreamSlots (apply/admin/downstream.go) uses the IgnoredLogicalSlots that the applier read at its start.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE parcel (id int PRIMARY KEY)"
query_publisher "CREATE PUBLICATION p FOR TABLE parcel"
query_subscriber "CREATE PUBLICATION downstream FOR ALL TABLES" "SELECT FROM pg_create_logical_replication_slot('connector', 'pgoutput')"
printf '%s\n' "[publisher]" "dsn = \"$(format_dsn "$PUBLISHER_PORT")\"" "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" \
  'data_directory = "relay"' "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT")\"" >pgfanout.toml
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
start_applier
wait_until 30 has_state blocked 2>/dev/null || fail_setup "the applier is not blocked"
sed -i '1i ignored_logical_slots = ["connector"]' pgfanout.toml
if is_control; then stop_applier; start_applier; fi
wait_for_subscriber 25 || "$PGFANOUT" status s | grep -qi restart || record_fault "the remedy has no effect: $(print_status)"
exit_with_result
