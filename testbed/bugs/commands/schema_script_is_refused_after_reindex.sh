#!/usr/bin/env bash
# Promise: K6, D6: verify --schema prints its script unless a constraint, type change or rename is pending, and REINDEX has no effect.
# Trigger: with schema_changes = "none", a new column stops the subscription. The publisher then runs REINDEX CONCURRENTLY. CONTROL=1 omits that.
# Expected: the script adds the column, and the subscription resumes.
# Actual: the command fails with "has got the unique index parcel_pkey", which both servers have always had.
# Cause: findRestriction (cli/pendingddl.go) identifies an index by its OID, which REINDEX CONCURRENTLY changes.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE parcel (id int PRIMARY KEY)"
query_publisher "CREATE PUBLICATION p FOR TABLE parcel"
SUBSCRIPTION_KEYS='schema_changes = "none"'
start_replication
query_publisher "ALTER TABLE parcel ADD note text" "INSERT INTO parcel VALUES (1, 'a')"
wait_until 20 has_state blocked || fail_setup "the subscription has not stopped"
is_control || query_publisher "REINDEX TABLE CONCURRENTLY parcel"
"$PGFANOUT" verify s --schema >missing.sql
[ $? = 7 ] && query_subscriber <missing.sql && wait_until 20 wait_for_subscriber 3 || record_fault "no script has resumed the subscription"
exit_with_result
