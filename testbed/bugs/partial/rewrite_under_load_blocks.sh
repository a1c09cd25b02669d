#!/usr/bin/env bash
# Promise: D6, D10: a rewrite on the subscriber that loses no row has no effect.
# Trigger: the subscriber rewrites a table repeatedly, while the publisher inserts, updates and deletes its rows. CONTROL=1 omits the rewrites.
# Expected: each wait succeeds, although the applier compares the table with the publisher after each rewrite.
. "$(dirname "$0")/../known/lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, amount int)"
set_up_publisher "INSERT INTO item SELECT generate_series(1, 300), 0" "CREATE PUBLICATION p FOR TABLE item"
start_replication
printf '%s\n' '\set id random(1, 300)' 'DELETE FROM item WHERE id = :id;' \
  'INSERT INTO item VALUES (301 - :id, 0) ON CONFLICT (id) DO UPDATE SET amount = 1 - item.amount;' >load.sql
"$PG_BIN/pgbench" -n -f load.sql -R 300 -T 600 "$(format_dsn "$PUBLISHER_PORT")" >load.log 2>&1 &
for _ in 1 2 3 4 5; do
  for statement in "ALTER TABLE item ALTER amount TYPE int USING amount + 0" "VACUUM (FULL, ANALYZE) item"; do
    is_control || set_up_subscriber "$statement"
    wait_for_subscriber 40 || { record_fault "wait fails after $statement: $(print_status)"; exit_with_result; }
  done
done
expect_subscriber_rows "SELECT count(*) FROM pgfanout.unverified_tables" 0
exit_with_result
