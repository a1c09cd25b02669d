#!/usr/bin/env bash
# Promise: D3, D4 (the repair SQL resumes the subscription; docs/schema-changes.md: it drops the view that prevents a change).
# Trigger: with schema_changes = "all", a migration drops a view and its table, and the subscriber has that view too, as after pg_dump --schema-only.
#   VARIANT=foreign_key: an unpublished table references the dropped one. CONTROL=1 omits the dependent object on the subscriber.
# Expected: the subscription continues, or stops with repair SQL that resumes it.
# Actual: the repair SQL is the refused DROP TABLE itself, which fails with the same error, so the subscription stays blocked.
# Cause: DropTables (internal/apply/ddl/table.go) sets no Subject, so explainRefusal (internal/apply/alter/dependents.go) reads no dependents.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY)" "CREATE TABLE coupons (id int PRIMARY KEY)"
DEPENDENT_SQL="CREATE VIEW active_coupons AS SELECT id FROM coupons"
[ "${VARIANT:-}" = foreign_key ] && DEPENDENT_SQL="CREATE TABLE redemptions (coupon_id int REFERENCES coupons)"
query_publisher "$DEPENDENT_SQL" "INSERT INTO coupons VALUES (1)" "CREATE PUBLICATION p FOR TABLE orders, coupons" || fail_setup "schema"
is_control || query_subscriber "$DEPENDENT_SQL" || fail_setup "dependent object"
SUBSCRIPTION_KEYS='schema_changes = "all"' start_replication
query_publisher "DROP TABLE coupons CASCADE" "INSERT INTO orders VALUES (1)" || fail_setup "migration"
wait_until 40 has_settled 2
REPAIR_SQL=$(get_status_field 'failure.repair_sql // ""')
[ -z "$REPAIR_SQL" ] || query_subscriber <<<"$REPAIR_SQL" || record_fault "the repair SQL has failed: $REPAIR_SQL"
wait_for_subscriber 20 || record_fault "the subscription is not current: $(print_status)"
exit_with_result
