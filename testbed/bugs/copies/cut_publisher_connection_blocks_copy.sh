#!/usr/bin/env bash
# Promise: R4, C3: a cut link costs only a retry, and the copy resumes.
# Trigger: during a copy, the network drops the packets of a connection on which the relay reads ranges. CONTROL=1 omits that.
# Effect: the subscription stays `blocked` with "the publisher sends no rows" while TCP retransmits, although the publisher accepts new connections.
# Cause: netio.Dial sets keepalives, which do not apply to unacknowledged data, and the publisher's connections had no TCP_USER_TIMEOUT.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE ticks (id int)" "CREATE TABLE t (id int PRIMARY KEY, note text)"
query_publisher "INSERT INTO t SELECT i, repeat('n', 200) FROM generate_series(1, 100000) i" "CREATE PUBLICATION p FOR TABLE ticks"
SUBSCRIPTION_KEYS='max_copy_rate = "6MiB"' start_replication
query_publisher "ALTER PUBLICATION p ADD TABLE t"
find_client_port() {
  port=$(query_publisher "SELECT client_port FROM pg_stat_activity WHERE application_name = 'pgfanout copy' AND query LIKE '%pg_current_wal_insert_lsn%' LIMIT 1")
  [ -n "$port" ]
}
wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT sum(bytes_processed) > 2000000 FROM pg_stat_progress_copy" t || fail_setup "no backend runs COPY"
wait_until 20 find_client_port || fail_setup "no connection for ranges is idle"
is_control || nft "add table ip cut; add chain ip cut input { type filter hook input priority 0; }; add rule ip cut input tcp sport $port drop; add rule ip cut input tcp dport $port drop" ||
  fail_setup "drop the packets of port $port"
wait_for_subscriber 40 || record_fault "40 s after the fault: $(print_status); $(ss -Htno "sport = $port")"
exit_with_result
