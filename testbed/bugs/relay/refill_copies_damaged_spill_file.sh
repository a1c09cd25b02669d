#!/usr/bin/env bash
# Promise: R4: a damaged relay is repaired from a peer. A transfer must not spread a defect (internal/changelog/snapshot.go:51).
# Trigger: one bit flips in relay1's spill file of an open transaction, and one in a segment of relay2. Each relay has an intact copy of the other's
#   damaged file. relay2 finds its damage before the transaction commits. The control leaves the spill file intact.
# Expected: relay2 keeps its intact spill file, and no slot is lost.
# Actual: relay2 replaces it with the damaged one. At the commit both relays fail, and every slot is lost.
# Cause: internal/relay/transfer/handler.go:65 sends checkpoint files unchecked, and fetch.go:81 verifies only the log before it replaces both directories.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY, value bytea)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
RELAY_KEYS='segment_size = "4MiB"' print_config 2 >pgfanout.toml
start_relay relay1; start_relay relay2; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
wait_for_relay relay1; wait_for_relay relay2; stop_applier
for index in 1 2 3 4; do query_publisher "$(format_insert t $((index * 5000)) $((index * 5000 + 4999)))"; done
wait_for_checkpoint relay1; wait_for_checkpoint relay1
mkfifo statements; query_publisher <statements >session.log 2>&1 &
exec 7>statements
echo "BEGIN; $(format_insert t 1 1000); SELECT 'inserted';" >&7
wait_until 20 grep -q inserted session.log || fail_setup "open transaction"
wait_for_checkpoint relay1; wait_for_checkpoint relay2
is_control || flip_bit "$(ls -t relay1/decoder/spill-* | head -n 1)" 500000
flip_bit "$(compgen -G 'relay2/log/*.segment' | sort | head -n 1)" 100000
# This applier knows only relay2, so that it reads the damaged segment.
print_config 1 | sed "s/relay1/relay2/; s/$((BASE_PORT + 21))/$((BASE_PORT + 22))/" >second_relay.toml
PGFANOUT_CONFIG=second_relay.toml start_applier 7>&-
wait_until 20 grep -q "copied the data of a peer" relay2.log
stop_applier; start_applier 7>&-
wait_for_subscriber 40 || fail_setup "the backlog"
echo "COMMIT; SELECT 'committed';" >&7; exec 7>&-
wait_until 20 grep -q committed session.log || fail_setup commit
wait_for_subscriber 40 || record_fault "wait failed: $(print_status)"
exit_with_result
