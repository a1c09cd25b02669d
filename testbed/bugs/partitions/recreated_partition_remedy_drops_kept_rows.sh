#!/usr/bin/env bash
# Promise: D4, D7 ("keep" retains the rows of a dropped partition).
# Trigger: with removed_partitions = "keep", schema_changes = "all" and partitions that are published under their own names, one transaction drops a
#   partition and creates it again. The operator runs the repair SQL, a DETACH PARTITION. CONTROL=1 uses two transactions.
# Expected: the kept rows remain in the detached table.
# Actual: the applier drops that table.
# Cause: hasRemainingParent (internal/apply/alter/tablenames.go) uses the subscriber's ancestors of the table, which the repair SQL has removed.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE events (day int, id int, PRIMARY KEY (day, id)) PARTITION BY LIST (day)" \
  "CREATE TABLE events_monday PARTITION OF events FOR VALUES IN (1)" "CREATE TABLE events_tuesday PARTITION OF events FOR VALUES IN (2)"
query_publisher "INSERT INTO events SELECT 1, generate_series(1, 100)" "CREATE PUBLICATION p FOR TABLE events" || fail_setup "publication"
SUBSCRIPTION_KEYS=$'schema_changes = "all"\nremoved_partitions = "keep"' start_replication
COMMIT_SQL=""; is_control && COMMIT_SQL="COMMIT; BEGIN;"
query_publisher "BEGIN; DROP TABLE events_monday; $COMMIT_SQL CREATE TABLE events_monday PARTITION OF events FOR VALUES IN (1); COMMIT" || fail_setup "replacement"
wait_until 40 has_settled 2
get_status_field 'failure.repair_sql // ""' | query_subscriber
wait_for_subscriber 30 || record_fault "the subscription is not current: $(print_status)"
COUNT_SQL=$(query_subscriber "SELECT 'SELECT ' || string_agg(format('(SELECT count(*) FROM ONLY %I)', tablename), ' + ') FROM pg_tables WHERE schemaname = 'public'")
has_result "$SUBSCRIBER_PORT" "$COUNT_SQL" 100 || record_fault "no table has the 100 kept rows: $(print_status)"
exit_with_result
