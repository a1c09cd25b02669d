#!/usr/bin/env bash
# Promise: K6, K13: the script of verify --schema does not precede a stopped subscription's DDL, and a conflict clears once its row is repaired.
# Trigger: the backlog has an INSERT and then ADD COLUMN DEFAULT now(). VARIANT=partition moves the row from the default partition to a new one,
#   VARIANT=type adds a column and changes its type, and VARIANT=generated adds a generated column that fails for an earlier value.
#   CONTROL=1 does not run the script.
# Expected: the command refuses, or the subscription resumes after its script.
# Actual: the script stops the subscription again, in the variants without repair SQL.
# Cause: findRestriction (cli/pendingddl.go) examines neither the columns that the backlog adds nor the bound of a partition that it creates.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE TABLE parcel (id int PRIMARY KEY, code text); CREATE TABLE event (id int PRIMARY KEY) PARTITION BY LIST (id);
  CREATE TABLE event_default PARTITION OF event DEFAULT; CREATE PUBLICATION p FOR TABLE parcel, event" || fail_setup schema
start_replication
query_subscriber "INSERT INTO parcel VALUES (1)"
query_publisher "INSERT INTO parcel VALUES (1, 'a')"
wait_until 20 has_state conflict || fail_setup conflict
case ${VARIANT:-default} in
  default) query_publisher "ALTER TABLE parcel ADD created_at timestamptz DEFAULT now()" ;;
  partition) query_publisher "INSERT INTO event VALUES (1)" "DELETE FROM event; CREATE TABLE event_1 PARTITION OF event FOR VALUES IN (1); INSERT INTO event VALUES (1)" ;;
  type) query_publisher "ALTER TABLE parcel ADD weight text" "UPDATE parcel SET weight = '1'" "ALTER TABLE parcel ALTER weight TYPE int USING weight::int" ;;
  generated) query_publisher "UPDATE parcel SET code = '1'" "ALTER TABLE parcel ADD number int GENERATED ALWAYS AS (code::int) STORED" ;;
esac
is_control || "$PGFANOUT" verify s --schema | query_subscriber || record_fault "the script failed"
query_subscriber "DELETE FROM parcel"
wait_until 20 wait_for_subscriber 3 || record_fault "the subscription has stopped again: $(print_status)"
exit_with_result
