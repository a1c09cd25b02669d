#!/usr/bin/env bash
# Promise: I2 (no harm), P5 and R1 (the listed causes of a lost slot), K2.
# Trigger: a second file from `pgfanout init` names the same publisher database. It has another subscriber, subscription, address and
#   data directory, but the same default relay name. CONTROL=1 gives its relay another name.
# Expected: the second relay waits or fails, as it does under another name, and the first subscription continues.
# Actual: check accepts the file, and its relay at once marks the slot of the running, healthy first deployment lost.
# Cause: internal/relay/rebuild.go:69 recognizes a running relay only by another name, so :60 replaces its bootstrap.
. "$(dirname "$0")/../lib.sh"
start_servers
start_server second "$BUILTIN_PORT"
query_both "CREATE TABLE shipment (id int PRIMARY KEY)"; query_builtin "CREATE TABLE shipment (id int PRIMARY KEY)"
query_publisher "CREATE PUBLICATION p FOR TABLE shipment"
start_replication
relay_name=relay1; ! is_control || relay_name=relay2
printf '%s\n' "[publisher]" "dsn = \"$(format_dsn "$PUBLISHER_PORT")\"" "[[relay]]" "name = \"$relay_name\"" "address = \"127.0.0.1:$((BASE_PORT + 4))\"" \
  'data_directory = "second_relay"' "[[subscription]]" 'name = "second"' 'publications = ["p"]' "dsn = \"$(format_dsn "$BUILTIN_PORT")\"" >second.toml
"$PGFANOUT" -c second.toml check >second_check.log 2>&1; echo "check of second.toml: exit code $?"
"$PGFANOUT" -c second.toml relay "$relay_name" >second_relay.log 2>&1 &
wait_until 30 has_state lost
query_publisher "INSERT INTO shipment VALUES (1)"
wait_for_subscriber 30 || record_fault "the first subscription has ended: $(print_status)"
exit_with_result
