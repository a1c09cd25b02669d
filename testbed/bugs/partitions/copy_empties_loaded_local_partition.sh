#!/usr/bin/env bash
# Promise: C1 (an automatic copy stops if subscriber-only data could be deleted), I2.
# Trigger: the subscriber creates an archive with CREATE TABLE ... PARTITION OF a replicated root, and then loads it. The publisher's root has a
#   default partition (VARIANT=plain: is not partitioned). A new row filter causes an automatic copy. CONTROL=1 loads the archive before it attaches it.
# Expected: the copy stops, and the archive keeps its rows.
# Actual: the copy deletes all rows of the archive. The state is streaming. 0.3.0 does so too.
# Cause: internal/apply/copier/localpartitions.go (listLocalPartitions) protects only the rows that are older than the attachment, or outside all
#   ranges of the publisher. A default partition covers all ranges, and a plain table has none.
. "$(dirname "$0")/../lib.sh"
start_servers
SCHEMA_SQL="CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE event_1 PARTITION OF event FOR VALUES FROM (100) TO (200);
  CREATE TABLE event_default PARTITION OF event DEFAULT"
set_up_subscriber "$SCHEMA_SQL"
if [ "${VARIANT:-}" = plain ]; then SCHEMA_SQL="CREATE TABLE event (id int PRIMARY KEY)"; fi
set_up_publisher "$SCHEMA_SQL" "INSERT INTO event VALUES (100)" "CREATE PUBLICATION p FOR TABLE event WHERE (id < 150) WITH (publish_via_partition_root)"
start_replication
LOAD_SQL="INSERT INTO archive SELECT generate_series(1, 50)"
if is_control; then
  set_up_subscriber "CREATE TABLE archive (id int PRIMARY KEY)" "$LOAD_SQL" "ALTER TABLE event ATTACH PARTITION archive FOR VALUES FROM (0) TO (100)"
else
  set_up_subscriber "CREATE TABLE archive PARTITION OF event FOR VALUES FROM (0) TO (100)" "$LOAD_SQL"
fi
set_up_publisher "ALTER PUBLICATION p SET TABLE event WHERE (id < 200)"
wait_until 30 is_current_or_stopped || fail_setup "the subscription is neither current nor stopped"
print_status
ROW_COUNT=$(query_subscriber "SELECT count(*) FROM archive")
[ "$ROW_COUNT" = 50 ] || record_fault "table archive has $ROW_COUNT of 50 rows"
exit_with_result
