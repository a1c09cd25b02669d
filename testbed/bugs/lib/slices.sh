# Functions for the scripts of this directory. ../lib.sh describes the exit codes and the environment.
. "$(dirname "$0")/../lib/copies.sh"
require_subscriber() { wait_for_subscriber 30 || fail_setup "wait failed: $(print_status)"; }
create_partitioned_orders() {
  set_up_publisher "CREATE TABLE orders (id int PRIMARY KEY, note text) PARTITION BY RANGE (id)" \
    "CREATE TABLE orders_old PARTITION OF orders FOR VALUES FROM (0) TO (100)" "CREATE TABLE orders_new PARTITION OF orders FOR VALUES FROM (100) TO (200)" \
    "INSERT INTO orders VALUES (1, 'a'), (2, 'b'), (101, 'c')"
}
# check_subscriber_rows QUERY EXPECTED records a fault unless the rows, separated by spaces, equal EXPECTED.
check_subscriber_rows() {
  local actual; actual=$(query_subscriber "$1" | xargs)
  [ "$actual" = "$2" ] || record_fault "$1: expected \"$2\", actual \"$actual\"; status: $(print_status)"
}
# limit_change_log precedes start_processes. The caller publishes the table filler.
limit_change_log() { TOP_LEVEL_KEYS='max_log_size = "8MiB"' RELAY_KEYS='segment_size = "1MiB"'; set_up_publisher "CREATE TABLE filler (payload text)"; }
is_lost() { has_state lost; }
is_confirmed_or_lost() { has_result "$PUBLISHER_PORT" "SELECT confirmed_lsn >= '$1' FROM pgfanout.slots" t || is_lost; }
# exceed_change_log writes rows, which the subscriber confirms, until the relay has deleted the present end of its log. It accepts an explicit loss.
exceed_change_log() {
  local start_lsn; start_lsn=$(query_publisher "SELECT pg_current_wal_lsn()")
  for _ in $(seq 40); do
    set_up_publisher "INSERT INTO filler SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 30000) i GROUP BY i % 1000"
    wait_until 3 is_confirmed_or_lost "$(query_publisher "SELECT pg_current_wal_lsn()")" # the relay may defer a small advance
    if is_lost; then echo "explicit loss: $(print_status)"; exit_with_result; fi
    has_result "$PUBLISHER_PORT" "SELECT '$("$PGFANOUT" status --json | jq -r '.relays[0].floor_lsn')' > '$start_lsn'::pg_lsn" t && return
  done
  fail_setup "the change log still has LSN $start_lsn"
}
# use_previous_release selects PGFANOUT_0_3_0 until upgrade_processes. The control uses the current release throughout.
use_previous_release() {
  CURRENT_PGFANOUT=$PGFANOUT
  [ -x "${PGFANOUT_0_3_0:-}" ] || fail_setup "PGFANOUT_0_3_0 must be the binary of release 0.3.0"
  is_control || PGFANOUT=$PGFANOUT_0_3_0
}
upgrade_processes() { stop_applier; kill "$RELAY_PID"; wait "$RELAY_PID"; PGFANOUT=$CURRENT_PGFANOUT; start_processes; require_subscriber; }
