#!/usr/bin/env bash
# Promise: R1, R2, R4: a full relay disk loses no slot, segments go once all slots pass them, and the relay then continues.
# Trigger: a restarted relay decodes its backlog faster than it deletes segments, and fills its volume. The subscriber confirms all
#   that the relay has. CONTROL=1 uses a volume that holds the backlog.
# Expected: the relay deletes the confirmed segments and continues.
# Actual: it stays stalled with a full volume until it is restarted.
# Cause: retention deletes only synced segments, and the failed log cannot sync. reopenStore in internal/relay/replicate.go would discard
#   the unsynced ones, but first waits for minAvailableSpace, which those segments occupy.
. "$(dirname "$0")/../lib.sh"
VOLUME_SIZE=16m; ! is_control || VOLUME_SIZE=128m
mkdir relay && mount -t tmpfs -o "size=$VOLUME_SIZE,mode=700" tmpfs relay || fail_setup "mount the relay's volume"
trap 'umount --lazy "$WORK_DIRECTORY/relay"; remove_resources' EXIT
start_servers autovacuum=off
query_both "CREATE TABLE t (value bytea)"
query_publisher "CREATE PUBLICATION p FOR TABLE t" \
  "CREATE TABLE source AS SELECT (SELECT string_agg(sha512(int8send(i * 16::int8 + j)), '') FROM generate_series(0, 15) j) FROM generate_series(1, 500) i"
RELAY_KEYS='segment_size = "1MiB"' start_replication
kill "$RELAY_PID"; wait "$RELAY_PID"
[ "${VARIANT:-}" = default_limit ] || sed -i '1i max_log_size = "1GiB"' pgfanout.toml # the default of 12.8 MiB loses the slot if the applier is slower than the relay
query_publisher "DO \$\$ BEGIN FOR i IN 1..60 LOOP INSERT INTO t TABLE source; COMMIT; END LOOP; END \$\$"
"$PGFANOUT" relay relay1 >>relay.log 2>&1 &
has_exceeded_default_limit() { [ "${VARIANT:-}" = default_limit ] && has_state lost && get_status_field error | grep max_log_size; }
has_finished() { wait_for_subscriber 5 || has_exceeded_default_limit; }
wait_until 40 has_finished || record_fault "$(df -k --output=avail relay | tail -n 1) KiB are free:" \
  "$("$PGFANOUT" status --json | jq -c '(.relays[0] | {floor_lsn, checkpoint_lsn, end_lsn}), (.subscriptions[0] | {state, confirmed_lsn, restart_lsn, error})')"
exit_with_result
