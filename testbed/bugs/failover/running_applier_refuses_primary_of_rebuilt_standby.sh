#!/usr/bin/env bash
# Promise: R7, K9, I1: only a former primary of a subscriber is refused, the applier copies after `resync`, and a stall names its cause.
# Trigger: a subscriber has failed over to host 2, which is then lost. Host 1 is started, and host 2 is built again as its standby. The applier
#   runs throughout. CONTROL=1 restarts the applier after that. VARIANT=workaround restarts it after the `resync`.
# Expected: the applier continues on host 1, at the latest after `resync`. Actual: it calls the running standby an unreachable primary.
#   `resync` accepts host 1 and exits with 0, but the applier still refuses it, and `status` says that the applier has not reported.
# Cause: checkConnection (internal/apply/failover/failover.go) neither asks the relays nor calls isStandbyOf if subscriberTimeline.latest supersedes the
#   host. getSlotStatus (internal/relay/status.go) ignores the applier's reports, which still have the generation from before the `resync`.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT $SUBSCRIBER_STANDBY_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
run_pg_ctl subscriber -m fast stop; promote_standby "$SUBSCRIBER_STANDBY_PORT"
query_publisher "INSERT INTO t VALUES (1)"
wait_for_subscriber 30 || fail_setup "failover of the subscriber"

run_pg_ctl standby -m immediate stop; rm -rf standby
run_pg_ctl subscriber start || fail_setup "start host 1"
create_standby standby "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
if is_control; then stop_applier; start_applier; fi
query_publisher "INSERT INTO t VALUES (2)"
wait_for_subscriber 12 && exit_with_result
echo "before resync: $(print_status)"
"$PGFANOUT" resync s; echo "resync: exit code $?"
if [ "${VARIANT:-}" = workaround ]; then stop_applier; start_applier; fi
wait_for_subscriber 20 || record_fault "the subscriber has $(count_rows "$SUBSCRIBER_PORT") of 2 rows: $(print_status)"
exit_with_result
