#!/usr/bin/env bash
# Promise: C6 (subscriber-only values stay with their rows), D4 (the repair SQL resumes a stop), D7 (a copy stops only if it would delete kept rows).
# Trigger: under removed_partitions = "keep", a `resync` of a published root whose column list omits the partition key. No partition was ever removed.
#   VARIANT=label publishes all columns, and the resync skips the rename of an enum label in a bound. VARIANT=added skips the addition of the
#   partition key to the column list. CONTROL=1 uses removed_partitions = "delete", and VARIANT=workaround does for the resync.
# Expected: the resync completes and keeps the subscriber-only values, as in release 0.3.0.
# Actual: it stops with `retained_rows`. Its repair SQL deletes rows that the publisher has, by default all of them, with their subscriber-only values.
#   In VARIANT=added it fails, because it names a column that the subscriber lacks.
# Cause: FormatOutsideCondition (internal/apply/copier/localpartitions.go) takes a definition that omits its partitions for a root without any.
#   checkKeptRows (internal/apply/keptrows.go) evaluates the bounds on rows that still have the former label, or NULL in a column that the copy adds.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TYPE region AS ENUM ('north', 'south')"
column_list="(id, amount)" region_column=""; [ "${VARIANT:-}" != label ] || column_list="" region_column=", region region"
set_up_publisher "CREATE TABLE sale (id int NOT NULL, amount int, region region) PARTITION BY LIST (region)" \
  "CREATE TABLE sale_north PARTITION OF sale (PRIMARY KEY (id)) FOR VALUES IN ('north')" \
  "CREATE TABLE sale_south PARTITION OF sale (PRIMARY KEY (id)) FOR VALUES IN ('south')" \
  "INSERT INTO sale VALUES (1, 10, 'north'), (2, 20, 'south')" "CREATE PUBLICATION p FOR TABLE sale $column_list WITH (publish_via_partition_root)"
set_up_subscriber "CREATE TABLE sale (id int PRIMARY KEY, amount int$region_column, note text)"
is_control || SUBSCRIPTION_KEYS='removed_partitions = "keep"'
start_configured_replication
set_up_subscriber "UPDATE sale SET note = 'local'"
stop_applier
case ${VARIANT:-} in
  label) set_up_publisher "ALTER TYPE region RENAME VALUE 'north' TO 'arctic'" ;;
  workaround) SUBSCRIPTION_KEYS="" write_config ;;
  added) set_up_publisher "ALTER PUBLICATION p SET TABLE sale" ;;
esac
"$PGFANOUT" resync s || fail_setup resync
start_applier
wait_for_outcome
if [ "$OUTCOME" = stopped ]; then
  # Two variants change the published values, and so rightly stop for a confirmation of the rows' keys.
  [ "$(get_status_field failure.code)" != retained_rows ] || record_fault "the resync stops although no partition was removed: $(get_status_field failure.repair_sql)"
  query_subscriber "$(get_status_field failure.repair_sql)" && wait_for_subscriber 20 || record_fault "the repair SQL does not resume the subscription"
fi
expect_subscriber_rows "SELECT id, note FROM sale ORDER BY id" "1|local 2|local"
exit_with_result
