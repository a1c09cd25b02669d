# The state of the subscription and of the relays.
wait_for_subscriber() { "$PGFANOUT" wait --timeout "$1s" >wait.log 2>&1; }
# require_subscriber [TIMEOUT_SECONDS]
require_subscriber() { wait_for_subscriber "${1:-40}" || fail_setup "pgfanout wait: $(cat wait.log); status: $(print_status)"; }
get_status_field() { "$PGFANOUT" status s --json | jq -r ".subscriptions[0].$1"; }
has_state() { [ "$(get_status_field state)" = "$1" ]; }
print_status() { "$PGFANOUT" status s --json | jq -c '.subscriptions[0] | {state, applied_lsn, error_lsn, prepared_count, error}'; }
is_stopped() { case $(get_status_field state) in blocked | conflict) return 0 ;; *) return 1 ;; esac; }
is_stopped_or_lost() { case "$(get_status_field state)" in conflict | blocked | lost) return 0 ;; *) return 1 ;; esac; }
is_lost() { has_state lost; }
# has_settled [WAIT_SECONDS] succeeds if the subscription is current or blocked.
has_settled() { wait_for_subscriber "${1:-1}" || has_state blocked; }
# is_current_or_stopped [WAIT_SECONDS]
is_current_or_stopped() { wait_for_subscriber "${1:-2}" || is_stopped; }
# is_current_or_in_state STATE...
is_current_or_in_state() { local state; for state in "$@"; do has_state "$state" && return; done; wait_for_subscriber 1; }
wait_until_current_or_stopped() { wait_until 60 is_current_or_stopped || fail_setup "the subscription neither caught up nor stopped: $(print_status)"; }
# wait_until_current fails if the subscription is still stopped 12 s after a stop, which exceeds the longest retry interval.
wait_until_current() { wait_until 40 is_current_or_stopped; wait_for_subscriber 12; }
is_synchronized_or_stopped() { wait_for_subscriber 2 && OUTCOME=synchronized && return; is_stopped_or_lost && OUTCOME=stopped; }
# wait_for_outcome sets OUTCOME to "synchronized" (wait exits with 0) or "stopped" (conflict, blocked or lost).
wait_for_outcome() { wait_until 50 is_synchronized_or_stopped || fail_setup "neither synchronized nor stopped: $(print_status)"; }
# wait_for_persistent_outcome sets OUTCOME to "current", or to "stopped" if the subscription is stopped in 5 consecutive attempts.
wait_for_persistent_outcome() {
  local deadline=$((SECONDS + 60)) stopped_count=0
  while [ "$SECONDS" -lt "$deadline" ]; do
    if wait_for_subscriber 2; then OUTCOME=current; return; fi
    if is_stopped_or_lost; then stopped_count=$((stopped_count + 1)); else stopped_count=0; fi
    if [ "$stopped_count" -ge 5 ]; then OUTCOME=stopped; return; fi
    sleep 1
  done
  OUTCOME=timeout
}
is_relay_streaming() { [ "$("$PGFANOUT" status --json 2>/dev/null | jq -r '.relays[0].state')" = streaming ]; }
# get_relay_field NAME FIELD
get_relay_field() { "$PGFANOUT" status --json | jq -r ".relays[] | select(.name == \"$1\") | .$2"; }
has_relay_state() { [ "$(get_relay_field "$1" state)" = "$2" ]; }
wait_for_relay() { wait_until 40 has_relay_state "$1" streaming || fail_setup "relay $1 is not streaming"; }
print_relays() { "$PGFANOUT" status --json | jq -c '.relays[] | {name, state, timeline, floor_lsn, end_lsn, error}'; }
wait_until_healthy() { wait_until 40 "$PGFANOUT" status >/dev/null 2>&1 && wait_for_subscriber 30; }
has_checkpoint() { has_result "$PUBLISHER_PORT" "SELECT '$(get_relay_field "$1" checkpoint_lsn)'::pg_lsn >= '$2'" t; }
# wait_for_checkpoint NAME returns when the relay has a checkpoint after the publisher's current WAL.
wait_for_checkpoint() {
  wait_until 40 has_checkpoint "$1" "$(query_publisher "SELECT pg_logical_emit_message(true, 'test', '')")" || fail_setup "checkpoint of relay $1"
}
# has_floor_above LSN and has_relay_reached_lsn LSN read the first relay.
has_floor_above() { has_result "$PUBLISHER_PORT" "SELECT '$("$PGFANOUT" status --json | jq -r '.relays[0].floor_lsn')' > '$1'::pg_lsn" t; }
has_relay_reached_lsn() { has_result "$PUBLISHER_PORT" "SELECT '$("$PGFANOUT" status --json | jq -r '.relays[0].end_lsn')'::pg_lsn >= '$1'" t; }
