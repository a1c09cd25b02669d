#!/usr/bin/env bash
# Promise: C6 (subscriber-only values stay with their rows), I2 (others' rows never change), K9.
# Trigger: under schema_changes = "none", a resync finds that a table has another OID and the same rows, because the publisher has rebuilt it under its name.
#   VARIANT=restored instead restores the publisher's database, whose slice has one table, from a dump in the same cluster.
#   VARIANT=unprivileged has the default schema_changes, and an applier that owns the tables but cannot create one. CONTROL=1 keeps the OID.
# Effect: the resync stops, and its repair SQL deletes all rows. The subscriber-only column is then NULL, and ON DELETE CASCADE has emptied a local table,
#   whose rows are saved nowhere. `wait` and `verify` succeed.
# Cause: retireReplacedTables (internal/apply/alter/binding.go) passes the table to saveRetiredRows, whose ScriptSQL ends with a DELETE that the applier's
#   own statement lacks, and that fires foreign keys in the operator's session.
. "$(dirname "$0")/../lib.sh"
is_current_or_repairable() { repair_sql=null; wait_for_subscriber 1 || { repair_sql=$(get_status_field failure.repair_sql); [ "$repair_sql" != null ]; }; }
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, name text)" "CREATE TABLE other (id int PRIMARY KEY)"
query_subscriber "ALTER TABLE item ADD shelf text" "CREATE TABLE inspection (item_id int REFERENCES item ON DELETE CASCADE)"
query_publisher "INSERT INTO item VALUES (1, 'a'), (2, 'b')" "CREATE PUBLICATION p FOR ALL TABLES"
[ "${VARIANT:-}" != restored ] || query_both "DROP TABLE other"
if [ "${VARIANT:-}" = unprivileged ]; then
  query_subscriber "CREATE ROLE applier LOGIN; GRANT CREATE ON DATABASE postgres TO applier; GRANT SET ON PARAMETER session_replication_role TO applier" \
    "ALTER TABLE item OWNER TO applier; ALTER TABLE other OWNER TO applier" || fail_setup "the role"
  format_dsn() { echo "host=127.0.0.1 port=$1 user=$([ "$1/${FUNCNAME[1]}" = "$SUBSCRIBER_PORT/start_replication" ] && echo applier || echo postgres) dbname=postgres"; }
else
  SUBSCRIPTION_KEYS='schema_changes = "none"'
fi
start_replication
query_subscriber "UPDATE item SET shelf = 'shelf ' || id" "INSERT INTO inspection VALUES (1), (2)"
stop_applier
if is_control; then
  query_publisher "VACUUM FULL item"
elif [ "${VARIANT:-}" = restored ]; then
  restore_publisher
else
  query_publisher "CREATE TABLE item_new (LIKE item INCLUDING ALL); INSERT INTO item_new TABLE item; DROP TABLE item; ALTER TABLE item_new RENAME TO item"
fi
wait_until 20 "$PGFANOUT" resync s || fail_setup "resync"
start_applier
wait_until 40 is_current_or_repairable || fail_setup "neither current nor blocked with repair SQL: $(print_status)"
[ "$repair_sql" = null ] || { echo "repair SQL: $repair_sql"; query_subscriber "$repair_sql" || fail_setup "the repair SQL"; }
wait_for_subscriber 30 && "$PGFANOUT" verify s || fail_setup "the resync has not ended: $(print_status)"
actual=$(query_subscriber "SELECT count(shelf) FROM item")
[ "$actual" = 2 ] || record_fault "$actual of 2 rows have kept their subscriber-only value"
actual=$(query_subscriber "SELECT count(*) FROM inspection")
[ "$actual" = 2 ] || record_fault "the local table inspection has $actual of 2 rows"
exit_with_result
