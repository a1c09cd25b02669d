#!/bin/bash
# K9, T2: resync stays blocked with "operator does not exist" if a key column is a domain over an enum.
# Cause: the merge compares the keys with pg_catalog.=, which PostgreSQL does not resolve for such a domain without a cast.
. "$(dirname "$0")/../lib.sh"
start_servers
key_type=valid_state; is_control && key_type=state
query_publisher "CREATE TYPE state AS ENUM ('open', 'closed')" "CREATE DOMAIN valid_state AS state" \
  "CREATE TABLE item (id $key_type PRIMARY KEY, amount int)" "INSERT INTO item VALUES ('open', 1)" "CREATE PUBLICATION p FOR TABLE item" || fail_setup schema
start_replication
stop_applier
query_publisher "UPDATE item SET amount = 2"
"$PGFANOUT" resync s || fail_setup resync
start_applier
wait_for_subscriber 12
has_result "$SUBSCRIBER_PORT" "TABLE item" "open|2" || record_fault "the copy has not ended: $(print_status)"
exit_with_result
