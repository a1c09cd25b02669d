#!/usr/bin/env bash
# Promise: C1, T3: a table with a new row filter is copied automatically, and TRUNCATE works.
# Trigger: the subscriber has the publisher's foreign key from line to item. Before the copy for a new row filter of line, the publisher
#   truncates both tables and drops item. VARIANT=removed only removes item from the publication. CONTROL=1 keeps item published.
# Expected: the subscription becomes current, by itself or after the printed `resync --table`.
# Actual: the copy fails forever with "cannot truncate a table referenced in a foreign key constraint", and names no remedy.
# Cause: processTruncate in internal/publication/control.go sends the TRUNCATE of a table whose copy is canceled, but omits the
#   referencing table of the same statement, which awaits its copy and still has its rows.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY); CREATE TABLE line (id int PRIMARY KEY, item_id int REFERENCES item)"
query_publisher "INSERT INTO item VALUES (1); INSERT INTO line VALUES (1, 1)" "CREATE PUBLICATION p FOR TABLE item, line"
start_replication
stop_applier
REMOVAL_SQL="DROP TABLE item CASCADE"
[ "${VARIANT:-}" != removed ] || REMOVAL_SQL="ALTER PUBLICATION p DROP TABLE item"
query_publisher "ALTER PUBLICATION p SET TABLE item, line WHERE (id < 100)" "TRUNCATE item, line" || fail_setup TRUNCATE
is_control || query_publisher "$REMOVAL_SQL" || fail_setup "$REMOVAL_SQL"
query_publisher "INSERT INTO line VALUES (2)"
start_applier
if ! wait_until 10 wait_for_subscriber 10; then
  print_status
  if remedy=$(print_status | grep -o -m 1 'resync s --table [a-z.]*'); then "$PGFANOUT" $remedy; fi
  wait_until 20 wait_for_subscriber 10 || record_fault "the subscription is not current: $(print_status)"
fi
has_result "$SUBSCRIBER_PORT" "SELECT id FROM line" 2 || record_fault "line has the ids $(query_subscriber "SELECT id FROM line"), expected 2"
exit_with_result
