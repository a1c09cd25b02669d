#!/usr/bin/env bash
# Promise: D1, D4: a renamed label follows, and DDL stops if it changes the meaning of a local object.
# Trigger: the operator adds a label on the subscriber, and the publisher renames another one to it, which a SQL function compares with.
#   VARIANT=generated has a generated column instead. CONTROL=1 adds no label.
# Effect: the subscription streams, and the function or column silently returns false.
# Cause: requireNoFormerLabelReaders (internal/apply/alter/occupiednames.go) selects only pg_rewrite and pg_policy.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TYPE state AS ENUM ('new', 'paid')" "CREATE TABLE invoice (id int PRIMARY KEY, state state)"
if [ "${VARIANT:-}" = generated ]; then
  query_both "ALTER TABLE invoice ADD is_unpaid bool GENERATED ALWAYS AS (state = 'new') STORED"
else
  query_both "CREATE FUNCTION is_unpaid(invoice) RETURNS bool RETURN \$1.state = 'new'"
fi
query_publisher "INSERT INTO invoice VALUES (1, 'new')" "CREATE PUBLICATION p FOR TABLE invoice"
start_replication
is_control || query_subscriber "ALTER TYPE state ADD VALUE 'open' BEFORE 'paid'"
query_publisher "ALTER TYPE state RENAME VALUE 'new' TO 'open'"
apply_repair_sql
has_result "$SUBSCRIBER_PORT" "SELECT invoice.is_unpaid FROM invoice" t || record_fault "is_unpaid: expected true, actual false; $(print_status)"
exit_with_result
