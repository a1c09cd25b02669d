#!/usr/bin/env bash
# Promise: R4: an empty relay refills from a peer.
# Trigger: a segment that every slot has passed is damaged on the only relay with data, and a reader finds that. A stopped standby of the publisher
#   retains the segment, or with VARIANT=open_transaction an open transaction does. The control has no damage.
# Expected: the relay deletes the damaged segment, as 0.3.0 does, and the empty relay refills.
# Actual: each refill fails until the log reaches half of max_log_size or max_slot_lag, while the damaged relay shows streaming without an error.
# Cause: canRepairLog in internal/relay/rebuild.go keeps a damaged log whole until a peer can replace it, even if no slot needs the damaged part.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (data text)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
ports=$PUBLISHER_PORT
[ "${VARIANT:-}" = open_transaction ] || { create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"; ports+=" $STANDBY_PORT"; }
RELAY_KEYS='segment_size = "1MiB"' print_config 2 "$ports" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
if [ "${VARIANT:-}" = open_transaction ]; then query_publisher "BEGIN; SELECT txid_current(), pg_sleep(90)" >/dev/null 2>&1 &
else wait_for_replay "$STANDBY_PORT" "$PUBLISHER_PORT"; sleep 2; run_pg_ctl standby -m fast stop; fi
for _ in $(seq 20); do insert_random_rows "$PUBLISHER_PORT" t 500; done
lsn=$(query_publisher "SELECT pg_current_wal_lsn()" "INSERT INTO t VALUES ('')")
wait_until 30 has_result "$PUBLISHER_PORT" "SELECT restart_lsn > '$lsn' FROM pgfanout.slots" t || fail_setup "the slot does not advance"
stop_relay relay1
segment_paths=(relay1/log/*.segment)
[ "${#segment_paths[@]}" -gt 3 ] || fail_setup "the log is not retained"
is_control || printf damage | dd of="${segment_paths[2]}" bs=1 seek=200000 conv=notrunc status=none
start_relay relay1; wait_for_relay relay1
"$PGFANOUT" dump 2>&1 >/dev/null | cut -c1-200
start_relay relay2
wait_until 30 has_relay_state relay2 streaming || record_fault "relay2 does not refill: $(print_relays)"
exit_with_result
