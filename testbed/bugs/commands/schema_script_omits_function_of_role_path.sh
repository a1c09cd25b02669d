#!/usr/bin/env bash
# Promise: K6, A5: the script of verify --schema creates the functions that a default needs, or a difference remains.
# Trigger: a default's function calls a function in a schema of the role's search_path. A schema of the database's search_path
#   has another overload of that name. CONTROL=1 omits that overload.
# Expected: after the script, the default works on the subscriber.
# Actual: the script creates only the other overload, verify --schema exits with 0, and each INSERT that uses the default fails.
# Cause: listCallees (internal/cli/schemadiff/namedfunctions.go) no longer falls back to all schemas once the database's path has the name,
#   and ignores the paths of roles for such a name.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, code text)" "ALTER DATABASE postgres SET search_path = public, common" \
  "ALTER ROLE postgres SET search_path = public, orders, common"
query_publisher "CREATE SCHEMA common; CREATE SCHEMA orders; CREATE FUNCTION orders.format_code(int) RETURNS text LANGUAGE sql AS 'SELECT \$1::text'" \
  "CREATE FUNCTION create_code() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN format_code(1); END'" \
  "ALTER TABLE item ALTER code SET DEFAULT create_code(); CREATE PUBLICATION p FOR TABLE item" || fail_setup schema
is_control || query_publisher "CREATE FUNCTION common.format_code(text, text) RETURNS text LANGUAGE sql AS 'SELECT \$1 || \$2'"
query_publisher "INSERT INTO item VALUES (1)" || fail_setup "the publisher's default"
start_replication
"$PGFANOUT" verify s --schema >missing.sql
query_subscriber <missing.sql >/dev/null || fail_setup "the schema script"
if "$PGFANOUT" verify s --schema; then
  query_subscriber "INSERT INTO item VALUES (2)" || record_fault "verify --schema exits with 0, but the default fails"
fi
exit_with_result
