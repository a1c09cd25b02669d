#!/usr/bin/env bash
# Promise: I1: whatever makes no progress says why within 10 s. R4, R5: replication continues after a failover of the publisher.
# Trigger: the publisher's machine fails, without a TCP reset, while the relay plans a copy. Its standby is promoted.
#   CONTROL=1 stops only the server, so the connections are reset.
# Effect: the relay follows the new primary, but the subscription stays `copying` without an error (a paused stream applies nothing), until
#   TCP gives up after about 15 minutes.
# Cause: TakeSnapshot (internal/relay/copysource/snapshot.go) limits only exportSnapshot. planTables has no timeout, and ends
#   neither with the guard nor with a change of the primary. The applier reports no wait for the plan.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id)" "CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root)"
query_publisher <<<"SELECT format('CREATE TABLE t_%s PARTITION OF t FOR VALUES IN (%1\$s)', i) FROM generate_series(1, 1000) i \\gexec" || fail_setup partitions
query_publisher "INSERT INTO t SELECT generate_series(1, 1000)"
query_subscriber "CREATE TABLE t (id int PRIMARY KEY)"
runuser -u postgres -- "$PG_BIN/pg_basebackup" -D standby -h 127.0.0.1 -p "$PUBLISHER_PORT" -c fast -R -N || fail_setup pg_basebackup
echo "port=$STANDBY_PORT" >>standby/postgresql.conf
DATA_DIRECTORIES+=(standby); run_pg_ctl standby start || fail_setup "start the standby"
query_publisher "ALTER PUBLICATION p DROP TABLE t"
PUBLISHER_DSN="host=127.0.0.1,127.0.0.1 port=$PUBLISHER_PORT,$STANDBY_PORT user=postgres dbname=postgres" start_replication
kill -STOP "$RELAY_PID"
query_publisher "ALTER PUBLICATION p ADD TABLE t"
# The relay runs in short steps until it is between two queries of the plan, so the next one is never acknowledged.
advance_to_plan() {
  kill -CONT "$RELAY_PID"; sleep 0.05; kill -STOP "$RELAY_PID"
  has_result "$PUBLISHER_PORT" "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pgfanout copy' AND backend_xmin IS NOT NULL" 2
}
wait_until 30 advance_to_plan && ! grep -q 'copy started.*table_count=1' relay.log || fail_setup "the relay is not planning the copy"
lsn=$(query_publisher "SELECT pg_current_wal_flush_lsn()")
wait_until 20 has_result "$STANDBY_PORT" "SELECT pg_last_wal_replay_lsn() >= '$lsn'" t || fail_setup "replay of LSN $lsn"
is_control || nft "add table ip down; add chain ip down input { type filter hook input priority 0; };
  add rule ip down input tcp sport $PUBLISHER_PORT drop; add rule ip down input tcp dport $PUBLISHER_PORT drop" || fail_setup "drop the publisher's packets"
run_pg_ctl publisher -m immediate stop; kill -CONT "$RELAY_PID"
run_pg_ctl standby promote || fail_setup "promote the standby"
wait_for_subscriber 35 || [ "$(get_status_field copied_row_count)" -gt 0 ] ||
  record_fault "35 s after the failover, no row is copied: $(print_status); relay $("$PGFANOUT" status --json | jq -c '.relays[0] | {state, timeline}')"
exit_with_result
