#!/usr/bin/env bash
# Promise: D1, D7: new columns, partitions and inheritance follow.
# Trigger: a parent with rows gains a column of a domain that calls an ordinary role's function. Later a table is created and then
#   attached to it. VARIANT=inherits creates an inheritance child instead. CONTROL=1 gives the domain no function.
# Expected: the parent has the child's row, as under 0.3.0.
# Actual: blocked at each such child: "it cannot be attached: their column types differ".
# Cause: needsBaseType (apply/alter/typeowner.go) gives the parent's column the base type, but a new table gets the domain.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app; CREATE TABLE account (id int PRIMARY KEY);
  CREATE FUNCTION is_address(text) RETURNS bool IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
  CREATE DOMAIN email AS text $(is_control || echo 'CHECK (is_address(VALUE))')"
if [ "${VARIANT:-}" = inherits ]; then
  PARENT_SQL="CREATE TABLE message (id int PRIMARY KEY)"
  CHILD_STATEMENTS=("CREATE TABLE message_2 (PRIMARY KEY (id)) INHERITS (message)")
else
  PARENT_SQL="CREATE TABLE message (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE message_1 PARTITION OF message FOR VALUES IN (1)"
  CHILD_STATEMENTS=("CREATE TABLE message_2 (LIKE message INCLUDING ALL)" "ALTER TABLE message ATTACH PARTITION message_2 FOR VALUES IN (2)")
fi
query_publisher "$PARENT_SQL" "INSERT INTO message VALUES (1)" "CREATE PUBLICATION p FOR ALL TABLES" || fail_setup publication
start_replication
query_publisher "ALTER TABLE message ADD sender email" "${CHILD_STATEMENTS[@]}" "INSERT INTO message_2 VALUES (2, 'a@b')" || fail_setup migration
if ! wait_for_subscriber 15; then
  record_fault "stopped at valid DDL: $(print_status)"
elif ! has_result "$SUBSCRIBER_PORT" "SELECT sender FROM message WHERE id = 2" a@b; then
  record_fault "the parent lacks the row of its child"
fi
exit_with_result
