#!/usr/bin/env bash
# Promise: K6, A5: the script of verify --schema runs and removes the differences, and promote refuses only a difference that affects writes.
# Trigger: a default's function calls format_code(int) in public. Another role's search_path has a schema with an unrelated format_code(int, int),
#   whose SQL-standard body reads an unpublished table. With VARIANT=result it returns that table's row type. CONTROL=1 gives that role no search_path.
# Expected: the script creates the two functions that the default calls, and promote succeeds.
# Actual: the script also needs the unrelated function, and fails at it or cannot create it. verify --schema keeps exiting with 7, and promote refuses.
# Cause: selectOtherOverloads (internal/cli/schemadiff/namedfunctions.go) adds each overload in the search_path of any role, whatever its number of
#   arguments. listCallees omits only those with an uncreatable argument type.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, code text)"
definition="text LANGUAGE sql RETURN (SELECT prefix || \$2 FROM report.prefix WHERE id = \$1)"
[ "${VARIANT:-}" != result ] || definition="SETOF report.prefix LANGUAGE sql AS 'TABLE report.prefix'"
set_up_publisher "CREATE FUNCTION format_code(int) RETURNS text LANGUAGE sql AS 'SELECT \$1::text'" \
  "CREATE FUNCTION create_code() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN format_code(1); END'" \
  "ALTER TABLE item ALTER code SET DEFAULT create_code(); CREATE PUBLICATION p FOR TABLE item" \
  "CREATE SCHEMA report; CREATE TABLE report.prefix (id int, prefix text); CREATE FUNCTION report.format_code(int, int) RETURNS $definition" "CREATE ROLE analyst"
is_control || set_up_publisher "ALTER ROLE analyst SET search_path = report, public"
start_replication
"$PGFANOUT" verify s --schema >missing.sql
query_subscriber <missing.sql >/dev/null || record_fault "the schema script fails"
if ! "$PGFANOUT" promote s; then
  record_fault "promote refuses for a function that no default calls"
  "$PGFANOUT" promote s --ignore-schema || fail_setup "promote --ignore-schema"
fi
query_subscriber "INSERT INTO item VALUES (1)" || record_fault "the default fails"
exit_with_result
