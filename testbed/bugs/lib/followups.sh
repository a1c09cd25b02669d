# Functions that the scripts of this directory share. ../lib.sh describes the exit codes and the environment.
. "$(dirname "$0")/../lib/commands.sh"
require_subscriber() { wait_for_subscriber 30 || fail_setup "wait failed: $(print_status)"; }
start_processes() { write_config; start_relay; start_applier; require_subscriber; }
is_current_or_stopped() { wait_for_subscriber 2 || is_stopped; }
# exit_if_stopped accepts an explicit stop.
exit_if_stopped() {
  wait_until 30 is_current_or_stopped || fail_setup "neither applied nor stopped: $(print_status)"
  if is_stopped; then echo "explicit stop: $(print_status)"; exit_with_result; fi
}
# check_progress records a fault and exits if the subscription stops.
check_progress() {
  wait_until 15 is_current_or_stopped && ! is_stopped || { record_fault "the subscription stops: $(print_status)"; exit_with_result; }
}
# use_previous_release selects PGFANOUT_0_3_0 until upgrade_processes. The control uses the current release throughout.
use_previous_release() { CURRENT_PGFANOUT=$PGFANOUT; is_control || PGFANOUT=${PGFANOUT_0_3_0:?}; }
upgrade_processes() { stop_applier; stop_relay; PGFANOUT=$CURRENT_PGFANOUT; start_processes; }
