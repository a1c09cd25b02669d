#!/usr/bin/env bash
# Promise: A1 (adopt takes over without a copy).
# Trigger: the only pending row of a table is in a prepared transaction that was rolled back. A column is then dropped on both servers.
#   VARIANT=distant has many rows before the verdict. VARIANT=commit commits instead, which adopt must refuse. CONTROL=1 omits that transaction.
# Expected: adopt succeeds, and the subscriber converges.
# Actual: adopt refuses, and advises undoing the DDL or resync.
# Cause: listWrittenTables (internal/cli/adopt/earlyddl.go) counts the rows of a PREPARE regardless of its verdict.
. "$(dirname "$0")/../lib.sh"
start_servers wal_retrieve_retry_interval=200ms
query_both "CREATE TABLE rate (id int PRIMARY KEY, net int, gross int); CREATE TABLE staged_rate (LIKE rate INCLUDING ALL)"
query_publisher "CREATE PUBLICATION p FOR TABLE rate, staged_rate"
printf '%s\n' "[publisher]" "dsn = \"$(format_dsn "$PUBLISHER_PORT")\"" "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" \
  'data_directory = "relay"' "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT")\"" >pgfanout.toml
"$PGFANOUT" relay relay1 >relay.log 2>&1 &
wait_until 30 is_relay_streaming || fail_setup relay
query_subscriber "CREATE SUBSCRIPTION builtin CONNECTION '$(format_dsn "$PUBLISHER_PORT")' PUBLICATION p" 2>/dev/null
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel" t || fail_setup "built-in copy"
query_publisher "INSERT INTO rate VALUES (1, 10, 12); INSERT INTO staged_rate VALUES (1, 20, 24)"
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM rate" 1 || fail_setup "built-in replication"
query_subscriber "ALTER SUBSCRIPTION builtin DISABLE"
wait_until 30 has_result "$PUBLISHER_PORT" "SELECT active FROM pg_replication_slots WHERE slot_name = 'builtin'" f || fail_setup DISABLE
if ! is_control; then
  query_publisher "BEGIN; INSERT INTO rate VALUES (2); PREPARE TRANSACTION 'pending'"
  case ${VARIANT:-} in
    commit) query_publisher "COMMIT PREPARED 'pending'" ;;
    distant) query_publisher "INSERT INTO staged_rate SELECT generate_series(2, 200000)" "ROLLBACK PREPARED 'pending'" ;;
    *) query_publisher "ROLLBACK PREPARED 'pending'" ;;
  esac || fail_setup verdict
fi
query_both "ALTER TABLE rate DROP gross"
if [ "${VARIANT:-}" = commit ] && ! is_control; then
  "$PGFANOUT" adopt s --from-subscription builtin 2>&1 | grep "has pending changes" || record_fault "adopt accepts the committed row"
  exit_with_result
fi
"$PGFANOUT" adopt s --from-subscription builtin || { record_fault "adopt refuses"; exit_with_result; }
start_applier
wait_for_subscriber 60 && "$PGFANOUT" verify s || record_fault "the subscriber differs: $(print_status)"
exit_with_result
