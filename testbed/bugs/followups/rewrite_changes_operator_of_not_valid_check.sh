#!/usr/bin/env bash
# Promise: D4: DDL never changes the meaning of a local object silently.
# Trigger: the subscriber has a NOT VALID constraint with IS DISTINCT FROM on a citext column. The publisher widens another column. CONTROL=1 omits that.
# Expected: the constraint still ignores case, as with 0.3.0.
# Actual: it compares as text, and accepts rows that it rejected.
# Cause: installRefill (internal/apply/replacement.go) adds the constraints of suspendConstraints again with the strict search_path.
. "$(dirname "$0")/lib.sh"
start_servers
query_both "CREATE EXTENSION citext" "CREATE TABLE account (id int PRIMARY KEY, amount int, login citext)"
set_up_publisher "CREATE PUBLICATION p FOR TABLE account" "INSERT INTO account VALUES (1, 1, 'alice')"
start_processes
set_up_subscriber "ALTER TABLE account ADD CONSTRAINT reserved_login CHECK (login IS DISTINCT FROM 'root') NOT VALID"
is_control || set_up_publisher "ALTER TABLE account ALTER amount TYPE bigint"
exit_if_stopped
if query_subscriber "BEGIN; INSERT INTO account VALUES (2, 2, 'ROOT'); ROLLBACK" 2>/dev/null; then
  record_fault "the constraint accepts ROOT: $(query_subscriber "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'reserved_login'")"
fi
exit_with_result
