#!/usr/bin/env bash
# Promise: R1, B6: a crash of the subscriber loses no slot. I3: a table outside the slice stops no subscription.
# Trigger: the slot has given up a PREPARE, and the subscriber, whose role cannot read files, crashes once. Just after the COMMIT PREPARED,
#   the publisher creates a table that no publication has. CONTROL=1 omits that table.
# Effect: the slot is explicitly lost instead of a copy of the transaction's tables.
# Cause: ListCopyablePrepares (internal/relay/stream/releasedprepares.go) refuses any MessageSchema up to the log's end, also outside the slice.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE padding (data text)"
query_publisher "CREATE PUBLICATION p FOR TABLE t, padding" "INSERT INTO t VALUES (0)"
query_subscriber "CREATE ROLE applier LOGIN; GRANT CREATE ON DATABASE postgres TO applier; GRANT SET ON PARAMETER session_replication_role TO applier" \
  "ALTER TABLE t OWNER TO applier; ALTER TABLE padding OWNER TO applier; CREATE TABLE report (id int)"
printf '%s\n' 'max_log_size = "16MiB"' "[publisher]" "dsn = \"$(format_dsn "$PUBLISHER_PORT")\"" "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" \
  'data_directory = "relay"' 'segment_size = "1MiB"' "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT") user=applier\"" >pgfanout.toml
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
prepare_lsn=$(query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'" "SELECT pg_current_wal_lsn()")
until has_floor_above "$prepare_lsn"; do insert_padding 2500; wait_for_subscriber 30 || fail_setup padding; query_subscriber CHECKPOINT; sleep 1; done
query_subscriber "INSERT INTO report SELECT generate_series(1, 100)" CHECKPOINT
run_pg_ctl subscriber -m immediate restart || fail_setup "crash the subscriber"
insert_padding 1; wait_until 20 is_current_or_in_state lost
statement=${STATEMENT:-CREATE TABLE unpublished (id int)}
! is_control || statement=SELECT
query_publisher "COMMIT PREPARED 'payment'" "$statement"
wait_until 20 is_current_or_in_state lost blocked
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t WHERE id = 1" 1 || record_fault "the transaction has not committed: $(print_status)"
exit_with_result
