#!/usr/bin/env bash
# Promise: K6, A5: the script of verify --schema creates the functions that a default needs, or a difference remains.
# Trigger: a default's function calls a function in a schema of only the role's search_path, and public has another overload of that name.
#   CONTROL=1 omits that overload.
# Effect: the script creates only the overload in public, verify --schema then exits with 0, and each INSERT that uses the default fails.
# Cause: listCallees (internal/cli/schemadiff/namedfunctions.go) does not fall back to all schemas once public has the name,
#   and reads the paths of roles only for built-in names.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, code text)" "ALTER ROLE postgres SET search_path = public, orders"
query_publisher "CREATE SCHEMA orders; CREATE FUNCTION orders.format_code(int) RETURNS text LANGUAGE sql AS 'SELECT \$1::text'" \
  "CREATE FUNCTION create_code() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN format_code(1); END'" \
  "ALTER TABLE item ALTER code SET DEFAULT create_code(); CREATE PUBLICATION p FOR TABLE item" || fail_setup schema
is_control || query_publisher "CREATE FUNCTION public.format_code(text, text) RETURNS text LANGUAGE sql AS 'SELECT \$1 || \$2'"
is_control || query_publisher "CREATE SCHEMA tenant; CREATE FUNCTION tenant.format_code(text, text) RETURNS text LANGUAGE sql AS 'SELECT \$1'" \
  "CREATE ROLE tenant; ALTER ROLE tenant SET search_path = tenant, public" || fail_setup tenant
query_publisher "INSERT INTO item VALUES (1)" || fail_setup "the publisher's default"
start_replication
"$PGFANOUT" verify s --schema >missing.sql
! grep tenant missing.sql || record_fault "the script has a tenant's version of the function in public"
query_subscriber <missing.sql >/dev/null || fail_setup "the schema script"
if "$PGFANOUT" verify s --schema; then
  query_subscriber "INSERT INTO item VALUES (2)" || record_fault "verify --schema exits with 0, but the default fails"
else
  record_fault "a difference remains after the script"
fi
exit_with_result
