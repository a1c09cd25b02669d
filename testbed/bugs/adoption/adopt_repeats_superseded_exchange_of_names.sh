#!/usr/bin/env bash
# Promise: A1 (adopt continues exactly, or refuses), D12, I1.
# Trigger: while the built-in subscription is disabled, two tables exchange their names on both servers. The publisher then drops the replaced table.
#   VARIANT=rename renames it instead, and revert exchanges the names again. VARIANT=partition only exchanges the names of two partitions
#   below a published root, and parent those of two parents of published partitions. With VARIANT=drop the subscriber drops the table too.
#   VARIANT=credential is revert without the operator's credential, as is any variant with the suffix _credential. CONTROL=1 runs all DDL on the publisher only.
# Expected: adopt refuses, and the rows are equal after its remedy. It accepts the control.
# Actual: the applier repeats the exchange. A table has the other's rows, and wait exits with 0.
# Cause: listNameReuses (internal/cli/adopt/reusednames.go) compares the position with the publisher's present catalog only, and omits partitions.
. "$(dirname "$0")/../lib.sh"
start_servers wal_retrieve_retry_interval=200ms
# A suffix selects the subscription's credential for another variant.
[ "${VARIANT:-}" != credential ] || VARIANT=revert_credential
lacks_operator=false; [[ ${VARIANT:-} != *_credential ]] || lacks_operator=true VARIANT=${VARIANT%_credential}
is_via_root=true
if [ "${VARIANT:-}" = parent ]; then
  is_via_root=false
  query_both "CREATE TABLE rate (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE staged (id int PRIMARY KEY) PARTITION BY LIST (id)" \
    "CREATE TABLE first_leaf PARTITION OF rate DEFAULT; CREATE TABLE second_leaf PARTITION OF staged DEFAULT"
else
  query_both "CREATE TABLE rate (id int PRIMARY KEY); CREATE TABLE staged (id int PRIMARY KEY)"
fi
[ "${VARIANT:-}" != partition ] || query_both "CREATE TABLE root (id int PRIMARY KEY) PARTITION BY LIST (id)" \
  "ALTER TABLE root ATTACH PARTITION rate FOR VALUES IN (1)" "ALTER TABLE root ATTACH PARTITION staged FOR VALUES IN (2)"
query_publisher "CREATE PUBLICATION p FOR TABLES IN SCHEMA public WITH (publish_via_partition_root = $is_via_root)"
printf '%s\n' "[publisher]" "dsn = \"$(format_dsn "$PUBLISHER_PORT")\"" "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" 'data_directory = "relay"' \
  "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT")\"" 'removed_partitions = "delete"' >pgfanout.toml
adopt_flags=()
if $lacks_operator; then
  sed -i '1i credentials_directory = "credentials"' pgfanout.toml
  "$PGFANOUT" credentials >/dev/null && mkdir -p warehouse/credentials && cp pgfanout.toml warehouse/ &&
    cp -p credentials/subscription-s.pem warehouse/credentials/ || fail_setup credentials
  adopt_flags=(-c warehouse/pgfanout.toml)
fi
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
wait_until 30 is_relay_streaming || fail_setup relay
query_subscriber "CREATE SUBSCRIPTION builtin CONNECTION '$(format_dsn "$PUBLISHER_PORT")' PUBLICATION p" 2>/dev/null
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT bool_and(srsubstate = 'r') FROM pg_subscription_rel" t || fail_setup "built-in copy"
query_publisher "INSERT INTO rate VALUES (1); INSERT INTO staged VALUES (2)"
wait_until 30 has_result "$SUBSCRIBER_PORT" "TABLE rate" 1 || fail_setup "built-in replication"
query_subscriber "ALTER SUBSCRIPTION builtin DISABLE"
wait_until 30 has_result "$PUBLISHER_PORT" "SELECT active FROM pg_replication_slots WHERE slot_name = 'builtin'" f || fail_setup DISABLE
exchange_sql="ALTER TABLE rate RENAME TO former; ALTER TABLE staged RENAME TO rate; ALTER TABLE former RENAME TO staged"
if is_control; then query_publisher "$exchange_sql"; else query_both "$exchange_sql"; fi
case ${VARIANT:-} in
  rename) query_publisher "ALTER TABLE staged RENAME TO archive" ;;
  revert) query_publisher "$exchange_sql" ;;
  partition | parent) ;;
  drop) query_publisher "DROP TABLE staged" && { is_control || query_subscriber "DROP TABLE staged"; } ;;
  *) query_publisher "DROP TABLE staged" ;;
esac || fail_setup "later DDL"
run_adopt() { "$PGFANOUT" adopt s --from-subscription builtin "$@" 2>adopt.log; }
# A keepalive can advance the built-in slot after its last transaction, and only the operator can examine that range.
needs_operator() { grep -q "beyond the last transaction" adopt.log || { ! is_control && grep -q "run this command with the operator's credential" adopt.log; }; }
if ! run_adopt "${adopt_flags[@]}" && ! { $lacks_operator && needs_operator && run_adopt; }; then
  cat adopt.log
  ! is_control || record_fault "adopt refuses a subscriber that lacks the DDL"
  grep -q "drop the built-in subscription and run .pgfanout resync s" adopt.log && query_subscriber "DROP SUBSCRIPTION builtin" && "$PGFANOUT" resync s ||
    record_fault "the remedy fails"
fi
start_applier
wait_for_subscriber 60 || record_fault "the subscription stops: $(print_status)"
expected=$(query_publisher "TABLE rate") actual=$(query_subscriber "TABLE rate")
[ "$expected" = "$actual" ] || record_fault "rows of table rate: expected $expected, actual $actual"
exit_with_result
