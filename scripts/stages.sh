# Functions for .ci/run and scripts/run-tests, which run commands as stages and log the duration of each.

STAGE_DIRECTORY=$(mktemp -d)
STAGE_PIDS=()
trap 'rm -rf "$STAGE_DIRECTORY"' EXIT

# run_stage NAME COMMAND... records a failure for report_stages instead of returning it.
run_stage() {
  local name=$1 exit_code TIMEFORMAT='%0R %0U %0S' wall_seconds user_seconds system_seconds; shift
  echo "=== $name: started"
  # Within a condition, a function would ignore `set -e`.
  set +e
  { time (set -e; "$@") 2>&1 | tee "$STAGE_DIRECTORY/$name.log"; exit_code=${PIPESTATUS[0]}; } 2>"$STAGE_DIRECTORY/$name.time"
  set -e
  read -r wall_seconds user_seconds system_seconds < <(tail -n 1 "$STAGE_DIRECTORY/$name.time")
  local result=passed
  [ "$exit_code" = 0 ] || { result="FAILED with exit code $exit_code"; echo "$name" >>"$STAGE_DIRECTORY/failures"; }
  echo "=== $name: $result after $wall_seconds s, with $((user_seconds + system_seconds)) s of CPU time" | tee -a "$STAGE_DIRECTORY/results"
}

# start_stage NAME COMMAND... is run_stage in the background, where Ctrl-C would be ignored by default.
start_stage() {
  (trap - INT QUIT; run_stage "$@") &
  STAGE_PIDS+=($!)
}

# wait_for_stages fails if any stage has failed.
wait_for_stages() {
  local pid is_complete=true
  for pid in "${STAGE_PIDS[@]}"; do wait "$pid" || is_complete=false; done
  STAGE_PIDS=()
  "$is_complete" && [ ! -e "$STAGE_DIRECTORY/failures" ]
}

# report_stages LINE_COUNT waits for all stages, prints the end of the output of each failed one and all durations, and exits.
report_stages() {
  local name exit_code=0
  wait_for_stages || exit_code=1
  [ ! -e "$STAGE_DIRECTORY/failures" ] || while read -r name; do
    echo; echo "=== end of the output of $name"; tail -n "$1" "$STAGE_DIRECTORY/$name.log"
  done <"$STAGE_DIRECTORY/failures"
  echo; cat "$STAGE_DIRECTORY/results"
  echo "=== $0: exit code $exit_code after $SECONDS s"
  exit "$exit_code"
}

# select_cores FIRST_INDEX COUNT prints, for taskset, some of the cores that this process may use.
select_cores() {
  local range
  for range in $(sed -n 's/^Cpus_allowed_list://p' /proc/self/status | tr , ' '); do seq "${range%-*}" "${range#*-}"; done |
    sed -n "$(($1 + 1)),$(($1 + $2))p" | paste -sd,
}
