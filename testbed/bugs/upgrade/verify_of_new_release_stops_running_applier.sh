#!/usr/bin/env bash
# Promise: U2 (releases refuse each other's processes and commands), K5 (verify only compares).
# Trigger: the binary is replaced, and a periodic `verify` runs before the relay and the applier of 0.2.0 are restarted.
# Expected: verify fails and changes nothing, like `check` and `status` (the control).
# Actual: it fails, but has first migrated the subscriber's state. The healthy applier is `blocked` with "format version 3, expected
#   at most 2" until everything is upgraded, and there is no downgrade.
# Cause: the relay's refusal counts as `disconnected`, so internal/cli/verify/stopped.go:61 calls StartMaintenance, which
#   migrates and fences before any relay has answered.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE orders"
current_binary=$PGFANOUT PGFANOUT=${PGFANOUT_0_2_0:?}
start_replication
arguments=(verify --timeout 2s); is_control && arguments=(check)
PGFANOUT=$current_binary run_command "${arguments[@]}"
query_publisher "INSERT INTO orders VALUES (1)"
run_command wait --timeout 20s || record_fault "the subscription of release 0.2.0 has stopped"
exit_with_result
