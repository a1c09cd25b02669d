#!/usr/bin/env bash
# Promise: I2, D5 (the applier alters only the tables that it has created or was handed).
# Trigger: the applier has dropped replicated tables. The subscriber is moved to a new cluster with pg_dump, where a local table in a schema
#   that sorts before pgfanout gets the former OID of one. The publisher then creates a table with its name. The control drops no table.
# Expected: the subscription stops, and the local table keeps its rows.
# Actual: its rows are deleted (without a grant or view, it is renamed); the state is `streaming`, and `wait` exits with 0.
# Cause: the records of a dropped table stay (internal/apply/store/migrations/001_initial.sql:36, 005_owned_objects.sql:7). pg_dump writes
#   their regclass as a number, so the local table counts as a retired one.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)" "CREATE SCHEMA app"; set_up_publisher "CREATE PUBLICATION p FOR ALL TABLES"
SUBSCRIPTION_KEYS='schema_changes = "all"'
start_replication
for index in $(seq 40); do
  echo "CREATE TABLE import_$index (id int PRIMARY KEY, amount int NOT NULL);"; is_control || echo "DROP TABLE import_$index;"
done | set_up_publisher
wait_for_subscriber 60 || fail_setup "the import tables"
for index in $(seq 100); do
  echo "CREATE TABLE app.report_$index (id int PRIMARY KEY, note text); INSERT INTO app.report_$index VALUES (1, 'local'); GRANT SELECT ON app.report_$index TO PUBLIC;"
done | set_up_subscriber

stop_applier; start_server restored "$BUILTIN_PORT"
"$PG_BIN/pg_dump" -Fc "$(format_dsn "$SUBSCRIBER_PORT")" | "$PG_BIN/pg_restore" -d "$(format_dsn "$BUILTIN_PORT")" || fail_setup pg_restore
run_pg_ctl subscriber stop; SUBSCRIBER_PORT=$BUILTIN_PORT; write_config; start_applier
exit_if_stop_persists
table_name=$(query_subscriber "SELECT coalesce(min(table_oid::text), 'app.report_1') FROM pgfanout.replicated_tables WHERE table_oid::text ~ 'report'")
set_up_publisher "CREATE TABLE $table_name (id int PRIMARY KEY, note text)" "INSERT INTO $table_name VALUES (2, 'published')"
wait_until 60 is_synchronized_or_stopped || fail_setup "the subscription is neither current nor stopped"
print_status
has_result "$SUBSCRIBER_PORT" "SELECT note FROM $table_name" local || record_fault "the local table $table_name has the rows $(query_subscriber "TABLE $table_name")," \
  "expected 1|local; renamed tables: $(query_subscriber "SELECT count(*) FROM pg_tables WHERE tablename ~ 'retired'")"
exit_with_result
