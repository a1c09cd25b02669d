#!/usr/bin/env bash
# Promise: R1, R4: kills and pauses lose no slot, and appliers switch relays.
# Trigger: a copy replaces a PREPARE that the slot has given up. Its relay is killed, and the other relay has not yet received the verdict,
#   because its walsender is paused. CONTROL=1 omits that pause.
# Expected: the applier waits until a relay has the verdict.
# Actual: the lagging relay marks the slot as lost.
# Cause: ListCopyablePrepares takes a verdict that is missing from the local log as a transaction in doubt.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE padding (data text)"
query_publisher "CREATE PUBLICATION p FOR TABLE t, padding" "INSERT INTO t VALUES (0)"
query_subscriber "CREATE ROLE applier LOGIN; GRANT CREATE ON DATABASE postgres TO applier; GRANT SET ON PARAMETER session_replication_role TO applier" \
  "ALTER TABLE t OWNER TO applier; ALTER TABLE padding OWNER TO applier; CREATE TABLE report (id int)"
printf '%s\n' 'max_log_size = "16MiB"' "[publisher]" "dsn = \"$(format_dsn "$PUBLISHER_PORT")\"" "[[relay]]" 'name = "relay1"' "address = \"127.0.0.1:$RELAY_PORT\"" \
  'data_directory = "relay"' 'segment_size = "1MiB"' "[[subscription]]" 'name = "s"' 'publications = ["p"]' "dsn = \"$(format_dsn "$SUBSCRIBER_PORT") user=applier\"" >pgfanout.toml
printf '%s\n' "[[relay]]" 'name = "relay2"' "address = \"127.0.0.1:$((BASE_PORT + 4))\"" 'data_directory = "relay2"' 'segment_size = "1MiB"' >>pgfanout.toml
declare -A RELAY_PIDS
for name in relay1 relay2; do "$PGFANOUT" relay $name >>$name.log 2>&1 & RELAY_PIDS[$name]=$!; done
start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
prepare_lsn=$(query_publisher "BEGIN; INSERT INTO t VALUES (1); PREPARE TRANSACTION 'payment'" "SELECT pg_current_wal_lsn()")
until has_floor_above "$prepare_lsn"; do insert_padding 2500; wait_for_subscriber 30 || fail_setup padding; query_subscriber CHECKPOINT; sleep 1; done
query_subscriber "INSERT INTO report SELECT generate_series(1, 100)" CHECKPOINT
run_pg_ctl subscriber -m immediate restart || fail_setup "crash the subscriber"
insert_padding 1; wait_until 20 is_current_or_in_state lost
serving=$(grep -h "stream started" relay?.log | sort | tail -n 1 | grep -o 'relay=relay.' | cut -d= -f2)
[ "$serving" = relay1 ] && other=relay2 || other=relay1
client_ports=$(ss -Htnp | awk -v owner="pid=${RELAY_PIDS[$other]}," 'index($0, owner) { sub(/.*:/, "", $4); print $4 }' | paste -sd,)
walsender_pid=$(query_publisher "SELECT pid FROM pg_stat_replication WHERE state = 'streaming' AND client_port IN ($client_ports)")
is_control || kill -STOP "$walsender_pid" || fail_setup "pause the walsender of $other"
PGAPPNAME=locker query_publisher BEGIN "LOCK t" "SELECT pg_sleep(60)" 2>/dev/null & # delays the copy
wait_until 10 has_result "$PUBLISHER_PORT" "SELECT count(*) FROM pg_locks WHERE NOT granted AND relation = 't'::regclass" 1 || fail_setup "request the lock"
query_publisher "COMMIT PREPARED 'payment'"
wait_until 20 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM pg_prepared_xacts" 0
kill -KILL "${RELAY_PIDS[$serving]}"
query_publisher "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'locker'" >/dev/null
wait_until 5 has_state lost
kill -CONT "$walsender_pid"
wait_until 30 is_current_or_in_state lost
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t WHERE id = 1" 1 || record_fault "the transaction has not committed: $(print_status)"
exit_with_result
