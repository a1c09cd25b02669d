#!/usr/bin/env bash
# Promise: D7 (partitions follow), C1 (a root is copied automatically).
# Trigger: a published root has a foreign key on both servers. While the applier is stopped, the publisher widens a partition's bound by
#   DETACH and ATTACH. A later transaction updates the referenced table, which has a CHECK constraint. CONTROL=1 omits the foreign key.
# Expected: the root is copied, and the UPDATE commits with that copy.
# Actual: blocked permanently with repeated_error "canceling statement due to user request", without a cause or a remedy.
# Cause: ATTACH PARTITION merges the foreign key, which takes ACCESS EXCLUSIVE on the referenced table. internal/apply/tablecache/tables.go (loadModel)
#   reads that table's definition on the control connection, which waits for the copy's own transaction.
. "$(dirname "$0")/../lib.sh"
start_servers
FOREIGN_KEY="REFERENCES users"; is_control && FOREIGN_KEY=
query_both "CREATE TABLE users (id int PRIMARY KEY, age int CHECK (age >= 0))" \
  "CREATE TABLE events (id int PRIMARY KEY, user_id int $FOREIGN_KEY) PARTITION BY RANGE (id)" "CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (0) TO (10)"
query_publisher "INSERT INTO users VALUES (1, 1)" "INSERT INTO events VALUES (1, 1)" \
  "CREATE PUBLICATION p FOR TABLE users, events WITH (publish_via_partition_root)" || fail_setup "schema"
start_replication
stop_applier
query_publisher "ALTER TABLE events DETACH PARTITION events_1; ALTER TABLE events ATTACH PARTITION events_1 FOR VALUES FROM (0) TO (20)" \
  "UPDATE users SET age = 2" || fail_setup "maintenance"
start_applier
wait_for_subscriber 45 && has_result "$SUBSCRIBER_PORT" "SELECT age FROM users" 2 || record_fault "the UPDATE has not arrived after 45 s: $(print_status)"
exit_with_result
