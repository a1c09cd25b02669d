#!/usr/bin/env bash
# Promise: D7: partitions follow, and a removed partition's rows leave.
# Trigger: partitions are published under their own names, and DETACH PARTITION CONCURRENTLY is canceled. CONTROL=1 finalizes it.
# Expected: the subscriber's parent lacks the partition's rows, as the publisher's does.
# Actual: it has them until FINALIZE.
# Cause: publication.ViewState follows the second transaction, so that the partition receives the commits for which that waits.
. "$(dirname "$0")/../lib.sh"
start_servers
set_up_publisher "CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id)" "CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1)" \
  "INSERT INTO event VALUES (1)" "CREATE PUBLICATION p FOR TABLE event"
start_replication
set_up_publisher "BEGIN; LOCK event IN ACCESS SHARE MODE; PREPARE TRANSACTION 'reader'"
query_publisher "SET lock_timeout = '200ms'" "ALTER TABLE event DETACH PARTITION event_1 CONCURRENTLY" && fail_setup "the detach was not canceled"
set_up_publisher "COMMIT PREPARED 'reader'"
is_control && set_up_publisher "ALTER TABLE event DETACH PARTITION event_1 FINALIZE"
require_subscriber
expect_equal_rows "TABLE event"
exit_with_result
