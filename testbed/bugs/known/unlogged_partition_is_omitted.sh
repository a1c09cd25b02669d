#!/usr/bin/env bash
# Promise: I1: exit code 0 of wait and verify means that the rows are there.
# Trigger: Publish a root that has an unlogged partition with rows.
# Expected: the subscription stops or the rows are copied, or verify fails.
# Actual: the rows are missing; check, wait and verify exit with 0, and verify only names the partition in a note.
# Cause: internal/publication/query.go:91 omits unlogged and foreign partitions for the copy and for verify alike.
. "$(dirname "$0")/lib.sh"
start_servers
if is_control; then persistence=; else persistence=UNLOGGED; fi
set_up_subscriber "CREATE TABLE events (day int, id int, PRIMARY KEY (day, id))"
set_up_publisher "CREATE TABLE events (day int, id int, PRIMARY KEY (day, id)) PARTITION BY RANGE (day)" \
  "CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (1) TO (2)" "CREATE $persistence TABLE events_2 PARTITION OF events FOR VALUES FROM (2) TO (3)" \
  "INSERT INTO events VALUES (1, 1), (2, 2)" "CREATE PUBLICATION p FOR TABLE events WITH (publish_via_partition_root)"
write_config; "$PGFANOUT" check >check.log 2>&1; echo "check: exit code $?; lines that name events_2: $(grep -c events_2 check.log)"
start_relay; start_applier; accept_explicit_stop
! "$PGFANOUT" verify s || expect_equal_rows "SELECT * FROM events ORDER BY id"
exit_with_result
