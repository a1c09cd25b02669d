#!/usr/bin/env bash
# Promise: A1, D1, D4: the rename of a published table follows, and no local object silently goes on reading a replaced table.
# Trigger: between a backup's promotion and adopt, one of its tables is published and then renamed. CONTROL=1 renames it afterwards.
# Expected: adopt refuses, or the backup's view of that table has the publisher's rows.
# Actual: the applier creates a second table under the new name. The view silently returns the backup's rows, and verify exits with 0.
# Cause: resolveBackupTargets (cli/adopt/backup.go) looks for a table that was published since only under its present name, not by OID.
. "$(dirname "$0")/../lib.sh"
start_server publisher "$PUBLISHER_PORT"
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY); CREATE TABLE bill (id int PRIMARY KEY, amount int); INSERT INTO bill VALUES (1, 1);
  CREATE VIEW report AS SELECT * FROM bill; CREATE PUBLICATION p FOR TABLE parcel"
printf '%s\n' "[publisher]" "dsn = \"$(format_dsn "$PUBLISHER_PORT")\"" "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" \
  'data_directory = "relay"' "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT")\"" >pgfanout.toml
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
wait_until 30 is_relay_streaming 2>/dev/null || fail_setup relay
runuser -u postgres -- "$PG_BIN/pg_basebackup" -d "$(format_dsn "$PUBLISHER_PORT")" -D subscriber -c fast -N -R || fail_setup pg_basebackup
echo "port=$SUBSCRIBER_PORT" >>subscriber/postgresql.conf
DATA_DIRECTORIES+=(subscriber)
run_pg_ctl subscriber start && has_result "$SUBSCRIBER_PORT" "SELECT pg_promote()" t || fail_setup "promote the backup"
query_publisher "ALTER PUBLICATION p ADD TABLE bill"
is_control || query_publisher "ALTER TABLE bill RENAME TO invoice"
if ! "$PGFANOUT" adopt s --lsn "$(query_subscriber "SELECT pg_last_wal_replay_lsn()")"; then
  ! is_control || fail_setup adopt
  exit_with_result
fi
start_applier
if is_control; then wait_for_subscriber 20 && query_publisher "ALTER TABLE bill RENAME TO invoice" || fail_setup rename; fi
query_publisher "UPDATE invoice SET amount = 2"
wait_for_subscriber 20 || record_fault "the subscription is stopped: $(print_status)"
has_result "$SUBSCRIBER_PORT" "SELECT amount FROM report" 2 || record_fault "the view has the backup's rows"
exit_with_result
