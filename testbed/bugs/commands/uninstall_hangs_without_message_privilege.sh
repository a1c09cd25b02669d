#!/usr/bin/env bash
# Promise: A6, I1 (a stall says why in 10 s), S3 (the listed grants suffice).
# Trigger: the publisher's role has the documented grants, PUBLIC may not execute pg_logical_emit_message, and the publisher's synchronous
#   standby is absent during uninstall. CONTROL=1 leaves that privilege with PUBLIC.
# Effect: uninstall removes the subscriber's schema and the physical slot, and then waits without a timeout or a message.
# Cause: RequireSynchronousStandby in internal/base/sqlconn/standby.go returns nil on SQLSTATE 42501, and the later commit has no timeout.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE parcel (id int PRIMARY KEY)"
set_up_publisher "CREATE PUBLICATION p FOR TABLE parcel" "CREATE ROLE pgfanout LOGIN REPLICATION" "CREATE SCHEMA pgfanout AUTHORIZATION pgfanout" \
  "GRANT pg_read_all_data, pg_read_all_stats TO pgfanout" "CREATE ROLE pgfanout_confined ROLE pgfanout"
is_control || set_up_publisher "$(query_publisher "SELECT format('REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC;', oid::regprocedure) FROM pg_proc WHERE proname = 'pg_logical_emit_message'")"
PUBLISHER_DSN="host=127.0.0.1 port=$PUBLISHER_PORT user=pgfanout dbname=postgres" start_replication
stop_applier; stop_relay
query_publisher "ALTER SYSTEM SET synchronous_standby_names = standby" && run_pg_ctl publisher restart || fail_setup "restart the publisher"
timeout 30 "$PGFANOUT" uninstall >uninstall.log 2>&1; exit_code=$?
cat uninstall.log
[ "$exit_code" = 0 ] || grep -q "synchronous standby" uninstall.log ||
  record_fault "uninstall does not name the standby within 30 s: exit_code=$exit_code, slot_count=$(query_publisher "SELECT count(*) FROM pg_replication_slots")"
exit_with_result
