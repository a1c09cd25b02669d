#!/usr/bin/env bash
# Promise: A5: promote refuses while a transaction of the slice is in doubt, and awaits uncommitted DDL.
# Trigger: a prepared transaction adds a table with rows to the slice and writes it.
#   VARIANT=filter widens a row filter; schema, attach and logged add the table with that ALTER TABLE.
#   CONTROL=1 commits the transaction before the promotion.
# Expected: promote refuses, as it does while the same transaction is open, or the subscriber has the rows.
# Actual: "it is ready for writes" without a warning; the publisher then commits rows that the subscriber never receives.
# Cause: listOpenWriters (cli/cutover.go) omits the locks of prepared transactions (pid IS NOT NULL), and checkInDoubt sees only
#   a PREPARE that changes the slice as it was before that transaction.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE SCHEMA sales; CREATE TABLE parcel (id int PRIMARY KEY); CREATE TABLE invoice (id int PRIMARY KEY);
  INSERT INTO parcel VALUES (1), (11); INSERT INTO invoice VALUES (1); CREATE PUBLICATION p FOR TABLE parcel WHERE (id < 10), TABLES IN SCHEMA sales"
case ${VARIANT:-} in
  filter) table=parcel statement="ALTER PUBLICATION p SET TABLE parcel" ;;
  schema) table=sales.invoice statement="ALTER TABLE invoice SET SCHEMA sales" ;;
  attach) query_publisher "CREATE TABLE sales.root (id int PRIMARY KEY) PARTITION BY LIST (id)"; table=invoice statement="ALTER TABLE sales.root ATTACH PARTITION invoice DEFAULT" ;;
  logged) query_publisher "ALTER TABLE invoice SET UNLOGGED; ALTER TABLE invoice SET SCHEMA sales"; table=sales.invoice statement="ALTER TABLE sales.invoice SET LOGGED" ;;
  *) table=invoice statement="ALTER PUBLICATION p ADD TABLE invoice" ;;
esac
start_replication
query_publisher "BEGIN; $statement; INSERT INTO $table VALUES (12); PREPARE TRANSACTION 'g'"
if is_control; then query_publisher "COMMIT PREPARED 'g'"; fi
wait_for_subscriber 20 || fail_setup "wait for the transaction"
if "$PGFANOUT" promote s --timeout 5s; then
  is_control || query_publisher "COMMIT PREPARED 'g'"
  query="SELECT array_agg(id ORDER BY id) FROM $table"
  expected=$(query_publisher "$query") actual=$(query_subscriber "$query" 2>&1 | head -n 1)
  [ "$expected" = "$actual" ] || record_fault "promote succeeded, but $table has [$actual] instead of [$expected]"
elif is_control; then
  fail_setup promote
fi
exit_with_result
