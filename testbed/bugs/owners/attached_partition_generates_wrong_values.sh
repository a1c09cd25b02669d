#!/usr/bin/env bash
# Promise: D7, T2, I1: an attached partition follows, and its rows equal the publisher's.
# Trigger: both servers have a partitioned table with the generated column CASE region WHEN 'us' THEN 'USD' ELSE 'EUR' END, where region is
#   citext. The publisher creates a table LIKE it, inserts a row and attaches it. No user-defined function exists. CONTROL=1 uses WHEN region = 'us'.
#   VARIANT=check also has a CHECK with IS NOT DISTINCT FROM.
# Expected: the rows of region 'US' have USD, as with 0.3.0.
# Actual: the state is streaming, and they have EUR, as do all later rows of the partition. VARIANT=check is blocked with
#   "child table has different definition for check constraint".
# Cause: internal/apply/ddl/partition.go gives the child the result of pg_get_expr, under search_path = pg_catalog, pg_temp (sqlconn/settings.go).
#   That text cannot qualify the operator of CASE, NULLIF or IS DISTINCT FROM, so the server chooses that of text.
. "$(dirname "$0")/../lib.sh"
start_servers
is_control && CONDITION="WHEN region = 'us'" || CONDITION="region WHEN 'us'"
ROWS_SQL="SELECT array_agg(invoice ORDER BY id) FROM invoice"
query_both "CREATE EXTENSION citext; CREATE TABLE invoice (id int PRIMARY KEY, region citext,
    currency text GENERATED ALWAYS AS (CASE $CONDITION THEN 'USD' ELSE 'EUR' END) STORED) PARTITION BY RANGE (id);
  CREATE TABLE invoice_1 PARTITION OF invoice FOR VALUES FROM (0) TO (10)"
[ -z "${VARIANT:-}" ] || query_both "ALTER TABLE invoice ADD CHECK (id > 0 OR region IS NOT DISTINCT FROM 'us')"
query_publisher "INSERT INTO invoice VALUES (1, 'US'); CREATE PUBLICATION p FOR ALL TABLES"
start_replication
query_publisher "CREATE TABLE invoice_2 (LIKE invoice INCLUDING ALL)" "INSERT INTO invoice_2 VALUES (10, 'US')" \
  "ALTER TABLE invoice ATTACH PARTITION invoice_2 FOR VALUES FROM (10) TO (20)" "INSERT INTO invoice VALUES (11, 'US')"
wait_for_subscriber 10 || { record_fault "$(print_status)"; exit_with_result; }
EXPECTED=$(query_publisher "$ROWS_SQL")
has_result "$SUBSCRIBER_PORT" "$ROWS_SQL" "$EXPECTED" || record_fault "rows: expected $EXPECTED, actual $(query_subscriber "$ROWS_SQL")"
"$PGFANOUT" verify >verify.log 2>&1; echo "pgfanout verify: exit code $?"
exit_with_result
