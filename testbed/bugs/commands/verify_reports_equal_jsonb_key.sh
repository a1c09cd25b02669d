#!/bin/bash
# K5, K7: verify reports an equal row as missing and extra, and repair fails, if a jsonb or hstore key has members that the
# two encodings sort differently. Cause: side.buildKey uses the text of the key, not that of buildSortedText. VARIANT=hstore.
. "$(dirname "$0")/../lib.sh"
export PGCLIENTENCODING=UTF8
start_servers
set_encoding "$PUBLISHER_PORT" LATIN1
member=größe; is_control && member=grade
key_type=jsonb key="{\"$member\": 1, \"farben\": 2}"
[ "${VARIANT:-}" != hstore ] || key_type=hstore key="$member=>1, farben=>2"
query_both "CREATE EXTENSION hstore"
query_publisher "CREATE TABLE stock (product int, options $key_type, amount int, PRIMARY KEY (product, options))" \
  "INSERT INTO stock VALUES (1, '$key', 1), (2, '$key', 2)" "CREATE PUBLICATION p FOR TABLE stock" || fail_setup schema
start_replication
"$PGFANOUT" verify s || record_fault "verify of equal tables: expected exit code 0, actual $?"
query_subscriber "DELETE FROM stock WHERE product = 2"
"$PGFANOUT" repair s
has_result "$SUBSCRIBER_PORT" "SELECT sum(amount) FROM stock" 3 || record_fault "repair has not restored the deleted row"
exit_with_result
