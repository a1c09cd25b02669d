#!/usr/bin/env bash
# Promise: I2, D2: pgfanout does not harm the subscriber's clients, and a dropped table's rows stay available as NAME_retired_N.
# Trigger: the subscriber is backed up by pg_dump as a role with pg_read_all_data, and has no row security. The publisher drops and
#   re-creates a table on which the subscriber has a grant. CONTROL=1 omits that.
# Expected: the backup still succeeds, as with 0.3.0.
# Actual: every later pg_dump fails with 'query would be affected by row-level security policy for table "rate_retired_1"'.
# Cause: saveRetiredRows (internal/apply/retirement.go) enables row security on the saved rows, also if the table had none.
. "$(dirname "$0")/../lib.sh"
start_servers
dump_subscriber() { "$PG_BIN/pg_dump" -h 127.0.0.1 -p "$SUBSCRIBER_PORT" -U backup postgres >/dev/null 2>dump.log; }
query_both "CREATE TABLE rate (id int PRIMARY KEY)"
query_subscriber "CREATE ROLE backup LOGIN IN ROLE pg_read_all_data; CREATE ROLE reader; GRANT SELECT ON rate TO reader"
query_publisher "INSERT INTO rate VALUES (1); CREATE PUBLICATION p FOR ALL TABLES"
start_replication
wait_until 10 dump_subscriber || fail_setup "first backup"
is_control || query_publisher "DROP TABLE rate; CREATE TABLE rate (id int PRIMARY KEY); INSERT INTO rate VALUES (2)"
wait_for_subscriber 10 || fail_setup "$(print_status)"
wait_until 3 dump_subscriber || record_fault "$(head -n 1 dump.log)"
exit_with_result
