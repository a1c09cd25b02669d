#!/usr/bin/env bash
# Promise: U1 (data of 0.2.0 continues), D7 (inheritance follows), I1.
# Trigger: release 0.2.0 creates inheritance children, in its first copy and in the stream, and is then upgraded.
#   VARIANT=stepwise runs 0.3.0 in between. VARIANT=prepared does too, and has a child's row in doubt at the last upgrade.
#   VARIANT=unprivileged does too, with a role that does not own the parent. CONTROL=1 runs the present release throughout.
# Expected: a query of the subscriber's parent returns the rows of those children, if necessary after the repair SQL.
#   A table that the subscriber's owner has created stays independent.
# Actual: the children stay without their parent, and `wait` succeeds.
# Cause: addInheritance (internal/apply/alter/inheritance.go) requires a record that 0.2.0 did not write, and only the first upgrade reports the links.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY, note text)" "CREATE TABLE audit (id int PRIMARY KEY)" "CREATE TABLE audit_1 (id int PRIMARY KEY)"
set_up_publisher "CREATE TABLE orders_2 (PRIMARY KEY (id)) INHERITS (orders)" "ALTER TABLE audit_1 INHERIT audit" \
  "INSERT INTO orders VALUES (1); INSERT INTO orders_2 VALUES (2); INSERT INTO audit_1 VALUES (1)" "CREATE PUBLICATION p FOR TABLES IN SCHEMA public"
if [ "${VARIANT:-}" = unprivileged ] && ! is_control; then
  set_up_subscriber "CREATE ROLE applier LOGIN; GRANT CREATE ON DATABASE postgres TO applier; GRANT CREATE ON SCHEMA public TO applier;
    GRANT ALL ON ALL TABLES IN SCHEMA public TO applier; GRANT SET ON PARAMETER session_replication_role TO applier"
  SUBSCRIBER_DSN="$(format_dsn "$SUBSCRIBER_PORT") user=applier"
fi
current_binary=$PGFANOUT
upgrade_release() { stop_applier; stop_relay; is_control || PGFANOUT=$1; start_relay; start_applier; }
is_control || PGFANOUT=${PGFANOUT_0_2_0:?}
start_configured_replication
set_up_publisher "CREATE TABLE orders_3 (PRIMARY KEY (id)) INHERITS (orders_2)" "INSERT INTO orders_3 VALUES (3)"
require_subscriber
[ -z "${VARIANT:-}" ] || { upgrade_release "${PGFANOUT_0_3_0:?}"; set_up_publisher "UPDATE orders SET note = 'a'"; require_subscriber; }
if [ "${VARIANT:-}" = prepared ]; then
  set_up_publisher "BEGIN; INSERT INTO orders_3 VALUES (4); PREPARE TRANSACTION 'fourth'"
  require_subscriber
  upgrade_release "$current_binary"
  set_up_publisher "UPDATE orders SET note = 'b'"
  require_subscriber
  set_up_publisher "COMMIT PREPARED 'fourth'"
else
  upgrade_release "$current_binary"
  set_up_publisher "INSERT INTO orders_3 VALUES (4)"
fi
wait_for_outcome
[ "$OUTCOME" = synchronized ] || [ "${VARIANT:-}" != unprivileged ] || set_up_subscriber "$(get_status_field failure.repair_sql)"
ROWS_SQL="SELECT array_agg(id ORDER BY id) FROM orders"
wait_until 60 has_result "$SUBSCRIBER_PORT" "$ROWS_SQL" "{1,2,3,4}" || expect_equal_rows "$ROWS_SQL"
expect_subscriber_rows "SELECT count(*) FROM audit" 0
exit_with_result
