#!/usr/bin/env bash
# Promise: P1, I1, C4.
# Trigger: the relay's role has SELECT on a keyless root only. Between a copy's snapshot and the moment at which the lagging relay reaches
#   it, a transaction loads a new table with COPY FREEZE and attaches it. The control loads it without FREEZE.
# Expected: each row arrives once. Actual: the partition's 100 rows arrive twice; the state is `streaming`, and `wait` exits with 0.
# Cause: the scan through the root (internal/relay/copysource/table.go:41) has the sources at the log's end, and frozen rows are visible to the
#   earlier snapshot. internal/relay/copysource/comparison.go:123 ignores PartitionsAdded, so the log's inserts are applied too.
. "$(dirname "$0")/../lib.sh"
start_servers
set_up_publisher "CREATE TABLE t (id int PRIMARY KEY)" "CREATE TABLE events (day int, id int) PARTITION BY LIST (day)" \
  "CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1)" "INSERT INTO events SELECT 1, generate_series(1, 1000)" \
  "CREATE PUBLICATION p FOR TABLE t WITH (publish_via_partition_root)" \
  "CREATE ROLE relay LOGIN REPLICATION" "GRANT CREATE ON DATABASE postgres TO relay" "GRANT SELECT ON t, events TO relay"
PUBLISHER_DSN="host=127.0.0.1 port=$PUBLISHER_PORT user=relay dbname=postgres"
start_replication
stop_applier; set_up_publisher "ALTER PUBLICATION p ADD TABLE events"
has_relay_lsn() { has_result "$PUBLISHER_PORT" "SELECT '$("$PGFANOUT" status --json | jq -r '.relays[0].end_lsn')'::pg_lsn >= '$1'" t; }
wait_until 30 has_relay_lsn "$(query_publisher "SELECT pg_current_wal_lsn()")" || fail_setup "the relay lacks ALTER PUBLICATION"
# The pause of the walsender stands for a relay that lags by a second.
walsender_pid=$(query_publisher "SELECT pid FROM pg_stat_replication"); kill -STOP $walsender_pid
set_up_publisher "INSERT INTO t VALUES (1)"
start_applier
wait_until 30 has_result "$PUBLISHER_PORT" "SELECT count(*) FROM pg_stat_activity WHERE usename = 'relay' AND state = 'idle in transaction' AND backend_xmin IS NOT NULL" 1
has_snapshot=$?
is_control && freeze=false || freeze=true
seq 100 | sed 's/^/2\t/' | query_publisher "BEGIN" "CREATE TABLE events_2 (LIKE events)" "COPY events_2 FROM STDIN (FREEZE $freeze)" "ALTER TABLE events ATTACH PARTITION events_2 FOR VALUES IN (2)" "COMMIT"
kill -CONT $walsender_pid
[ "$has_snapshot" = 0 ] || fail_setup "the copy has no snapshot"
exit_if_stop_persists
expect_equal_rows "SELECT day, count(*) FROM events GROUP BY day ORDER BY day"
exit_with_result
