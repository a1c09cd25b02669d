#!/usr/bin/env bash
# Promise: I2, R8 (only an applier of the same subscription fences), K2.
# Trigger: two publisher databases, each with its own configuration, feed different tables of one subscriber database under the same
#   subscription name.
# Expected: check and the second applier refuse the name, and the first subscription continues.
# Actual: check exits with 0. The first applier exits with 4, and neither up nor systemd restarts it. The second says "the slot was dropped"
#   and recommends resync, which deletes the first one's position.
# Cause: internal/apply/recovery.go:67 claims the epoch by name alone. Neither pgfanout.subscriptions nor the position identifies the
#   publisher's database.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE DATABASE billing"
query_billing() { "$PG_BIN/psql" -X -qAt "$(format_dsn "$PUBLISHER_PORT") dbname=billing" -c "$1"; }
query_both "CREATE TABLE orders (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE orders"
query_subscriber "CREATE TABLE invoices (id int PRIMARY KEY)"
query_billing "CREATE TABLE invoices (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE invoices"
start_replication
second_name=s; is_control && second_name=billing
sed "2s/dbname=postgres/dbname=billing/; s/:$RELAY_PORT/:$BUILTIN_PORT/; s/\"relay\"/\"billing_relay\"/; s/\"s\"/\"$second_name\"/" pgfanout.toml >billing.toml
run_command check -c billing.toml
"$PGFANOUT" relay relay1 -c billing.toml >billing_relay.log 2>&1 &
"$PGFANOUT" apply "$second_name" -c billing.toml >billing_applier.log 2>&1 &
sleep 5
query_publisher "INSERT INTO orders VALUES (1)"
run_command wait --timeout 10s || record_fault "the first publisher's subscription stopped: $(tail -n 1 applier.log)"
exit_with_result
