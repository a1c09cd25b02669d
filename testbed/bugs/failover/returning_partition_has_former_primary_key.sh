#!/usr/bin/env bash
# Promise: D1, D4, D7: key changes and partitions follow, and the repair SQL of a stop resumes it.
# Trigger: below a published root with a default partition, a partition with a CHECK of its own is detached. Both get another
#   primary key, and the partition is attached again. CONTROL=1 omits the CHECK.
# Expected: the subscriber has the publisher's rows.
# Actual: it is blocked with "multiple primary keys", and the repair SQL fails.
# Cause: detachRestrictiveMember (apply/alter/emptiedmembers.go) detaches the emptied partition, which so keeps the former key.
. "$(dirname "$0")/../lib.sh"
start_servers
BOUND="FOR VALUES FROM (0) TO (10)" KEY_CHANGE="ADD PRIMARY KEY (id, version)"
query_both "CREATE TABLE parcel (id int PRIMARY KEY, version int NOT NULL) PARTITION BY RANGE (id);
  CREATE TABLE parcel_1 PARTITION OF parcel $BOUND; CREATE TABLE parcel_default PARTITION OF parcel DEFAULT"
is_control || query_both "ALTER TABLE parcel_1 ADD CHECK (id < 10)"
query_publisher "INSERT INTO parcel VALUES (1, 1), (11, 1); CREATE PUBLICATION p FOR TABLE parcel WITH (publish_via_partition_root)"
start_replication
removal="ALTER TABLE parcel DETACH PARTITION parcel_1"
addition="ALTER TABLE parcel_1 DROP CONSTRAINT parcel_1_pkey, $KEY_CHANGE; ALTER TABLE parcel ATTACH PARTITION parcel_1 $BOUND"
query_publisher "$removal" "ALTER TABLE parcel DROP CONSTRAINT parcel_pkey, $KEY_CHANGE" "$addition" "INSERT INTO parcel VALUES (1, 2), (1, 3)" || fail_setup migration
if ! wait_for_subscriber 10; then
  get_status_field 'failure.repair_sql // ""' | query_subscriber
  wait_for_subscriber 10 || { record_fault "the subscription stays stopped: $(print_status)"; exit_with_result; }
fi
"$PGFANOUT" verify s || record_fault "the rows differ"
exit_with_result
