#!/usr/bin/env bash
# Promise: K9 and docs/runbook.md (a re-created database of the publisher needs only a resync), D2 (NAME_retired_N holds the rows of dropped tables).
# Trigger: the publisher's database is restored from a dump in the same cluster, and one of its tables is partitioned and published by its leaves,
#   which is the default. CONTROL=1 makes that table a plain one.
# Effect: the resync silently saves every table with rows as NAME_retired_1, which doubles the subscriber's database.
# Cause: the Copy entry has recorded the new OID of the partitioned parent before retireReplacedTables (internal/apply/alter/binding.go),
#   so hasKeptOID is true, and the publisher does not count as restored.
. "$(dirname "$0")/../lib.sh"
start_servers
partitioning_sql="PARTITION BY LIST (id); CREATE TABLE event_1 PARTITION OF event DEFAULT"; ! is_control || partitioning_sql=
query_both "CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE customer (id int PRIMARY KEY); CREATE TABLE event (id int PRIMARY KEY) $partitioning_sql"
query_publisher "INSERT INTO item VALUES (1); INSERT INTO customer VALUES (1); INSERT INTO event VALUES (1)" "CREATE PUBLICATION p FOR TABLE item, customer, event"
start_replication
stop_applier
restore_publisher
wait_until 20 "$PGFANOUT" resync s || fail_setup "resync"
start_applier
wait_for_subscriber 40 || record_fault "the resync has not ended: $(print_status)"
saved_tables=$(query_subscriber "SELECT string_agg(tablename, ', ') FROM pg_tables WHERE tablename ~ '_retired_'")
[ -z "$saved_tables" ] || record_fault "the resync has duplicated unchanged tables: $saved_tables"
exit_with_result
