#!/usr/bin/env bash
# Promise: L1: an applier needs 256 MiB, plus twice the largest row.
# Trigger: the first copy of 1,200 empty tables of 60 columns. CONTROL=1 has 200.
# Effect: the applier's peak RSS exceeds that.
. "$(dirname "$0")/../lib.sh"
TABLE_COUNT=1200; ! is_control || TABLE_COUNT=200
start_servers max_locks_per_transaction=512
query_both "DO \$\$BEGIN FOR i IN 1..$TABLE_COUNT LOOP
  EXECUTE format('CREATE TABLE shipments_%s (id int PRIMARY KEY, $(seq -s, -f 'shipment_attribute_%g bigint' 2 60))', i); COMMIT; END LOOP; END\$\$"
query_publisher "CREATE PUBLICATION p FOR TABLES IN SCHEMA public"
wait_for_subscriber() { "$PGFANOUT" wait --timeout 150s >wait.log 2>&1; }
start_replication
peak_mib=$(awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$APPLIER_PID/status")
[ "$peak_mib" -le 256 ] || record_fault "the applier's peak RSS is $peak_mib MiB"
exit_with_result
