#!/usr/bin/env bash
# Promise: K6: verify --schema prints the SQL that the subscriber lacks, and a refusal names a remedy that works.
# Trigger: a new publication is added to `publications`, and the operator wants its tables before the resync, as
#   schema_changes = "none" requires. CONTROL=1 creates the publication before the subscriber's position.
# Expected: the script, or a refusal that names resync.
# Actual: 'run the command again after `pgfanout wait s`: publication "q" does not exist'. It exists, and that wait never succeeds.
# Cause: waitForBacklog (cli/schemabacklog.go) resolves the configured publications, not the slot's, at the subscriber's position.
. "$(dirname "$0")/../lib.sh"
SUBSCRIPTION_KEYS='schema_changes = "none"'
start_servers
query_both "CREATE TABLE parcel (id int PRIMARY KEY)"
query_publisher "CREATE TABLE invoice (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE parcel"
if is_control; then query_publisher "CREATE PUBLICATION q FOR TABLE invoice"; fi
start_replication
stop_applier
is_control || query_publisher "CREATE PUBLICATION q FOR TABLE invoice"
sed -i 's/\["p"\]/["p", "q"]/' pgfanout.toml
sleep 3 # the relay reloads the file
start_applier
wait_until 20 has_state blocked || fail_setup "the changed publications are not reported"
"$PGFANOUT" verify s --schema >verify.log 2>&1
grep -q "CREATE TABLE.*invoice\|pgfanout resync" verify.log || record_fault "$(cat verify.log)"
exit_with_result
