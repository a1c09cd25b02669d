#!/usr/bin/env bash
# Promise: D10, I1 (a table that is truncated on the subscriber makes the subscription blocked, and fails wait).
# Trigger: the published root has a foreign partition that pgfanout's role cannot read. The subscriber truncates its table, inserts a row and
#   rewrites it. CONTROL=1 omits the foreign partition.
# Expected: blocked, or all rows.
# Actual: streaming, and wait succeeds with 1 of 100 rows. Each retry scans the root again and opens the foreign table.
# Cause: queryHistogram (internal/relay/stream/histogram.go) uses BuildSource, which queries the root, instead of BuildUnionSource.
. "$(dirname "$0")/../lib.sh"
start_servers
query_subscriber "CREATE TABLE item (id int PRIMARY KEY)" || fail_setup "subscriber's table"
query_publisher "CREATE TABLE item (id int) PARTITION BY RANGE (id); CREATE TABLE recent PARTITION OF item (PRIMARY KEY (id)) FOR VALUES FROM (1) TO (1000)" \
  "INSERT INTO item SELECT generate_series(1, 100)" "CREATE PUBLICATION p FOR TABLE item WITH (publish_via_partition_root)" || fail_setup "publication"
is_control || query_publisher "CREATE EXTENSION postgres_fdw; CREATE SERVER archive FOREIGN DATA WRAPPER postgres_fdw" \
  "CREATE FOREIGN TABLE archived PARTITION OF item FOR VALUES FROM (MINVALUE) TO (1) SERVER archive" || fail_setup "foreign partition"
start_replication
sleep 2
query_subscriber "TRUNCATE item; INSERT INTO item VALUES (1); ALTER TABLE item ADD weight float8 DEFAULT random()" || fail_setup "TRUNCATE"
if wait_for_subscriber 15 && ! has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM item" 100; then
  record_fault "wait succeeds with 1 of 100 rows: $(grep -m 1 'cannot compare' applier.log)"
fi
exit_with_result
