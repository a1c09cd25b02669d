#!/usr/bin/env bash
# Promise: S3, C1, D15, T3: the listed grants suffice for a table without user-defined functions, and a table that the subscriber has not
#   written returns automatically.
# Trigger: the applier has the minimal role of docs/configuration.md. Role app owns a table with a partial index (WHERE amount > 0), which
#   leaves the slice and returns. CONTROL=1 omits the predicate. VARIANT=truncate instead truncates a table to which the subscriber has
#   added an empty partition.
# Expected: the table follows, as with 0.3.0.
# Actual: blocked with "it has rows that were written on the subscriber", or "the subscriber has attached the partition ... with rows".
# Cause: pgfanout.query_as_owner (store/functions/confinement.sql) returns NULL for any partial or expression index if the owner has no
#   executor, also if that calls no user-defined function, and pgfanout.has_matching_rows takes NULL as true.
. "$(dirname "$0")/../failover/lib.sh"
start_servers
is_control && PREDICATE= || PREDICATE="WHERE amount > 0"
[ -z "${VARIANT:-}" ] && PARTITIONING= || PARTITIONING="PARTITION BY LIST (id); CREATE TABLE item_1 PARTITION OF item FOR VALUES IN (1)"
TABLES_SQL="CREATE TABLE other (id int PRIMARY KEY); CREATE TABLE item (id int PRIMARY KEY, amount int)"
query_publisher "$TABLES_SQL; INSERT INTO item VALUES (1, 1); CREATE PUBLICATION p FOR TABLE other, item"
query_subscriber "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app; $TABLES_SQL $PARTITIONING; CREATE INDEX ON item (amount) $PREDICATE; RESET ROLE;
  CREATE ROLE pgfanout LOGIN; CREATE SCHEMA pgfanout AUTHORIZATION pgfanout; GRANT SET ON PARAMETER session_replication_role TO pgfanout;
  GRANT SELECT, INSERT, UPDATE, DELETE, TRUNCATE ON ALL TABLES IN SCHEMA public TO pgfanout" || fail_setup "create the subscriber's tables"
print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" | sed "s/port=$SUBSCRIBER_PORT user=postgres/port=$SUBSCRIBER_PORT user=pgfanout/" >pgfanout.toml
start_relay relay1
start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
if [ -z "${VARIANT:-}" ]; then
  query_publisher "ALTER PUBLICATION p DROP TABLE item"; wait_for_subscriber 10; query_publisher "ALTER PUBLICATION p ADD TABLE item"
else
  query_subscriber "SET ROLE app; CREATE TABLE item_2 PARTITION OF item FOR VALUES IN (2); GRANT SELECT, INSERT, UPDATE, DELETE, TRUNCATE ON item_2 TO pgfanout"
  query_publisher "TRUNCATE item"
fi
wait_for_subscriber 10 || record_fault "$(print_status)"
exit_with_result
