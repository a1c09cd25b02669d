#!/usr/bin/env bash
# Promise: I2, K5 and K7: verify and repair run beside the publisher's load without harming it. L1 allows even an applier's backends only 512 MiB.
# Trigger: An ordinary role owns the table. The subscription stops with 100,000 pending UPDATEs of 8 columns. Run repair. CONTROL=1 updates 100 rows.
# Expected: the publisher's backend stays near 100 MiB, as with 0.3.0.
# Actual: it takes about 880 MiB (1.5 GiB with ROW_COUNT=300000), and the applier is fenced about 5 times as long.
# Cause: hashValues and buildValueList in internal/cli/verify/query.go put a whole batch of maxBatchSize into one VALUES list of literals,
#   which takes over 500 MiB even unconfined. The confinement also parses it twice and stores it as a view.
. "$(dirname "$0")/../lib.sh"
MAX_BACKEND_KIB=$((512 * 1024))
start_servers
query_both "CREATE ROLE application; CREATE TABLE item (id int PRIMARY KEY, price int, width int, height int, depth int, weight int, stock int, name text)"
query_both "ALTER TABLE item OWNER TO application"
set_up_publisher "INSERT INTO item SELECT id, 1, 1, 2, 3, 4, 5, md5(id::text) FROM generate_series(1, ${ROW_COUNT:-100000}) id" "CREATE PUBLICATION p FOR TABLE item"
start_replication
set_up_subscriber "DELETE FROM item WHERE id = 1"
if is_control; then set_up_publisher "UPDATE item SET price = 2 WHERE id <= 100"; else set_up_publisher "UPDATE item SET price = 2"; fi
wait_until 40 has_state conflict || fail_setup "no conflict"
postmaster_pid=$(head -n 1 publisher/postmaster.pid)
while sleep 0.2; do for pid in $(pgrep -P "$postmaster_pid"); do awk '/VmHWM/ {print $2}' "/proc/$pid/status"; done; done >peak_sizes 2>/dev/null &
start_time=$SECONDS
run_command repair s --limit 0 || fail_setup "repair"
peak_kib=$(sort -n peak_sizes | tail -n 1)
echo "repair took $((SECONDS - start_time)) s; peak resident size of a publisher backend: $((peak_kib / 1024)) MiB"
[ "$peak_kib" -le "$MAX_BACKEND_KIB" ] || record_fault "that exceeds $((MAX_BACKEND_KIB / 1024)) MiB"
exit_with_result
