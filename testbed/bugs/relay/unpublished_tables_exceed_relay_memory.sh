#!/usr/bin/env bash
# Promise: L1, I3: a relay needs 512 MiB plus twice the largest row. The manual has no term for the size of the catalog.
# Trigger: Start a relay on a database with 20,000 empty, unpublished tables of 100 columns; 50,000 of 20 columns do the same.
# Expected: it stays below 512 MiB.
# Actual: it exceeds that, in proportion to the number of columns.
# Cause: internal/decode/catalog/bootstrap.go loads, and the mirror keeps and describes, every table of the database.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; set_up_publisher "CREATE PUBLICATION p FOR TABLE t"
if is_control; then table_count=200; else table_count=20000; fi
set_up_publisher "DO \$\$ BEGIN FOR number IN 1..$table_count LOOP EXECUTE format('CREATE TABLE unpublished_%s ($(seq -f 'c%g int' -s , 100))', number);
  IF number % 100 = 0 THEN COMMIT; END IF; END LOOP; END \$\$"
write_config; start_relay; start_applier
wait_until 80 wait_for_subscriber 5 || fail_setup "initial copy"
peak=$(get_peak_memory "$RELAY_PID"); echo "peak memory of the relay: $peak MiB"
[ "$peak" -le 512 ] || record_fault "the relay used $peak MiB, expected at most 512 MiB"
exit_with_result
