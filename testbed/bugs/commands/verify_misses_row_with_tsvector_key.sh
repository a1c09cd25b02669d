#!/usr/bin/env bash
# Promise: K5, K7, T1: verify finds an extra row and repair deletes it, with any encodings.
# Trigger: the key is a tsvector whose lexemes have another order in WIN1252 than in UTF8, and its DELETE is skipped. CONTROL=1 uses ASCII lexemes.
# Expected: verify exits with 7, and repair deletes the row.
# Actual: verify reports "equal", and repair exits with 0 and leaves the row.
# Cause: tsvector_recv keeps the padding of the sender's order, so the stored value is not equal to its own text as a literal.
#   buildLookup (cli/verify/query.go) compares the key with that literal, and finds no row.
. "$(dirname "$0")/../lib.sh"
export PGCLIENTENCODING=UTF8
start_servers
"$PG_BIN/psql" -Xq -v ON_ERROR_STOP=1 "$(format_dsn "$PUBLISHER_PORT") dbname=template1" -c "DROP DATABASE postgres" \
  -c "CREATE DATABASE postgres TEMPLATE template0 ENCODING 'WIN1252' LOCALE 'C'" || fail_setup encoding
words="éa €a:1"; is_control && words="ea fa:1"
query_publisher "CREATE TABLE phrase (words tsvector PRIMARY KEY); INSERT INTO phrase VALUES ('$words'), ('other'); CREATE PUBLICATION p FOR TABLE phrase" || fail_setup schema
start_replication
query_subscriber "DELETE FROM phrase WHERE words = 'other'"
query_publisher "DELETE FROM phrase"
wait_until 20 has_state conflict && "$PGFANOUT" skip s --lsn "$(get_status_field error_lsn)" && wait_until 20 wait_for_subscriber 3 || fail_setup skip
"$PGFANOUT" verify s --timeout 20s
[ $? = 7 ] || record_fault "verify has not reported the extra row"
"$PGFANOUT" repair s && ! has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM phrase" 0 && record_fault "repair succeeded and left the extra row"
exit_with_result
