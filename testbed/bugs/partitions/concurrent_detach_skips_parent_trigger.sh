#!/bin/bash
# Promise: REPLICA and ALWAYS row triggers fire for every change (docs/compatibility.md).
# Trigger: leaves are published under their own names, and the subscriber's parent has such a trigger. A transaction inserts through the
# parent, and commits while DETACH CONCURRENTLY waits for it. CONTROL=1 omits CONCURRENTLY.
# Actual: the row reaches the partition, but the trigger silently fires only for the transaction's other row.
# Cause: the applier detaches the hidden partition at the first transaction (publication/detaching.go), which drops its inherited triggers.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY RANGE (id); CREATE TABLE day_1 PARTITION OF event FOR VALUES FROM (10) TO (20);
  CREATE TABLE day_2 PARTITION OF event FOR VALUES FROM (20) TO (30)"
query_subscriber "CREATE TABLE audit (id int);
  CREATE FUNCTION record_insert() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO public.audit VALUES (NEW.id); RETURN NULL; END';
  CREATE TRIGGER audit AFTER INSERT ON event FOR EACH ROW EXECUTE FUNCTION record_insert(); ALTER TABLE event ENABLE ALWAYS TRIGGER audit" || fail_setup "trigger"
query_publisher "CREATE PUBLICATION p FOR TABLE event"
start_replication
query_publisher BEGIN "INSERT INTO event VALUES (11), (21)" \
  "DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.1); END LOOP; END'" COMMIT &
wait_until 10 has_result "$PUBLISHER_PORT" "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'" 1 || fail_setup "writer"
query_publisher "ALTER TABLE event DETACH PARTITION day_1 $(is_control || echo CONCURRENTLY)" || fail_setup "detach"
wait_for_subscriber 20 || record_fault "stopped: $(print_status)"
actual=$(query_subscriber "SELECT ARRAY(TABLE audit ORDER BY id), ARRAY(TABLE day_1), ARRAY(TABLE event)")
[ "$actual" = "{11,21}|{11}|{21}" ] || record_fault "audit, day_1 and event: expected {11,21}|{11}|{21}, actual $actual"
exit_with_result
