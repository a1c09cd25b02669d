#!/usr/bin/env bash
# Promise: K4, I1: wait exits with 0 only if the subscriber has the LSN of the current primary, when that is reachable.
# Trigger: the primary's machine loses power, so its packets are dropped rather than refused. An asynchronous standby is promoted, which the relay
#   cannot follow yet (here its pg_hba.conf lacks the replication line). Commit a row there and run wait. CONTROL=1 refuses the packets.
# Expected: wait fails, as it does in the control.
# Actual: wait reads its LSN from the new primary, compares it with a position of the erased history, and exits with 0 without the row.
# Cause: refreshIncarnation (internal/cli/status/wait.go:75) has a timeout of 1 s, but ConnectPrimary (internal/base/sqlconn/primary.go:62) waits
#   1 s for a silent host after it has found the primary. While any listed host is silent the check always times out, and the error is ignored.
. "$(dirname "$0")/../lib.sh"
start_servers autovacuum=off
query_both "CREATE TABLE t (id int PRIMARY KEY)"
query_publisher "CREATE TABLE unpublished (value text)" "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
print_config 1 "$PUBLISHER_PORT $STANDBY_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"
run_pg_ctl standby -m immediate stop
insert_random_rows "$PUBLISHER_PORT" unpublished 3000
wait_for_subscriber 30 || fail_setup "position beyond the standby"
run_pg_ctl publisher -m immediate stop
is_control || nft "add table inet fault; add chain inet fault input { type filter hook input priority 0; };
  add rule inet fault input tcp dport $PUBLISHER_PORT drop" || fail_setup "nft"
sed -i '/replication/d' standby/pg_hba.conf
run_pg_ctl standby start || fail_setup "start the standby"
promote_standby "$STANDBY_PORT"
run_sql "$STANDBY_PORT" "INSERT INTO t VALUES (1)"
wait_for_subscriber 10; exit_code=$?
echo "wait: exit code $exit_code; $(head -c 200 wait.log)"
[ "$exit_code" != 0 ] || has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 1 || record_fault "wait exited with 0, but the subscriber lacks the row"
exit_with_result
