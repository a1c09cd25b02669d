#!/usr/bin/env bash
# Promise: A6 (uninstall removes nothing while a transaction is in doubt), F2 (a removed subscription keeps its slot), P3.
# Trigger: a [[subscription]] table is removed from the file without `drop`, while its subscriber holds a prepared transaction that is in doubt.
#   The operator runs uninstall without --force. CONTROL=1 leaves the table in the file.
# Effect: uninstall deletes that slot with the publisher's schema, and exits with 0. The subscriber's prepared transaction keeps its locks and
#   never gets its verdict. `drop` refuses in the same situation.
# Cause: planRemovals in internal/cli/uninstall.go examines only the file's subscriptions, and requireOwnRelays accepts any other slot once one
#   relay's name matches.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE payment (id int PRIMARY KEY)"
set_up_publisher "CREATE PUBLICATION p FOR TABLE payment"
start_replication
set_up_publisher "BEGIN; INSERT INTO payment VALUES (1); PREPARE TRANSACTION 'pending'"
wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT gid FROM pg_prepared_xacts" pending || fail_setup "the subscriber lacks the prepared transaction"
stop_applier; stop_relay
is_control || sed -i '/^\[\[subscription\]\]/,$d' pgfanout.toml
"$PGFANOUT" uninstall; exit_code=$?
has_result "$PUBLISHER_PORT" "SELECT to_regclass('pgfanout.slots')" pgfanout.slots ||
  record_fault "uninstall has removed slot s with exit_code=$exit_code; prepared on the subscriber: $(query_subscriber "SELECT gid FROM pg_prepared_xacts")"
[ "$FAULT_COUNT" = 0 ] || exit_with_result
"$PGFANOUT" uninstall --force && has_result "$PUBLISHER_PORT" "SELECT to_regclass('pgfanout.slots')" "" || record_fault "uninstall --force keeps the publisher's schema"
exit_with_result
