#!/usr/bin/env bash
# Promise: L1, I3: a relay needs 512 MiB plus twice the largest row. The manual has no term for the size of the catalog.
# Trigger: Start a relay on a database with 3,000 empty, unpublished tables of 1,500 columns.
#   VARIANT=long_names has 1,500 such tables, whose columns have names of 60 random characters.
# Expected: it stays below 512 MiB.
# Actual: it exceeds that, in proportion to the number of columns.
# Cause: the schema state has a descriptor of every table of the database, because the next commit can publish any of them.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; set_up_publisher "CREATE PUBLICATION p FOR TABLE t"
if is_control; then table_count=20; else table_count=3000; fi
column_list=$(seq -f 'c%g int' -s , 1500)
if [ "${VARIANT:-}" = long_names ]; then
  table_count=$((table_count / 2))
  column_list=$(query_publisher "SELECT string_agg('c' || left(encode(sha256(int4send(g)), 'hex'), 59) || ' int', ',') FROM generate_series(1, 1500) g")
fi
set_up_publisher "DO \$\$ BEGIN FOR number IN 1..$table_count LOOP EXECUTE format('CREATE TABLE unpublished_%s ($column_list)', number);
  IF number % 100 = 0 THEN COMMIT; END IF; END LOOP; END \$\$"
write_config; start_relay; start_applier
wait_until 80 wait_for_subscriber 5 || fail_setup "initial copy"
peak=$(get_peak_memory "$RELAY_PID"); echo "peak memory of the relay: $peak MiB"
[ "$peak" -le 512 ] || record_fault "the relay used $peak MiB, expected at most 512 MiB"
exit_with_result
