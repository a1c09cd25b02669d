#!/bin/bash
# Promise: verify --schema prints SQL for what the subscriber lacks (docs/commands.md); a detached partition takes its rows out of the parent.
# Trigger: leaves are published under their own names. The script of verify --schema, which promote also advises, runs while a
# DETACH CONCURRENTLY is unfinished. CONTROL=1 runs it after FINALIZE.
# Actual: the script attaches the partition that the applier has detached. Its rows stay in the parent after FINALIZE and DROP TABLE, silently.
# Cause: the schema comparison ignores pg_inherits.inhdetachpending, and FINALIZE does not list a hidden partition as a former one.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF event FOR VALUES FROM (10) TO (20);
  CREATE TABLE day_2 PARTITION OF event FOR VALUES FROM (20) TO (30); CREATE TABLE other (id int PRIMARY KEY)"
query_publisher "INSERT INTO event VALUES (10), (20)" "CREATE PUBLICATION p FOR TABLE other, event"
run_schema_script() {
  wait_for_subscriber 20 || fail_setup "wait"
  "$PGFANOUT" verify s --schema >schema.sql 2>verify.log
  grep ATTACH schema.sql
  query_subscriber <schema.sql >/dev/null || record_fault "the script of verify --schema failed"
}
start_replication
start_detach
is_control || run_schema_script
query_publisher "ALTER TABLE event DETACH PARTITION day_1 FINALIZE" "DROP TABLE day_1" || fail_setup "FINALIZE"
! is_control || run_schema_script
wait_for_subscriber 20 || record_fault "stopped: $(print_status)"
actual=$(query_subscriber "SELECT array_agg(id ORDER BY id) FROM event")
[ "$actual" = "{20}" ] || record_fault "event: expected {20}, actual $actual; $(print_status)"
exit_with_result
