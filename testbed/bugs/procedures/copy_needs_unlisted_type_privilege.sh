#!/usr/bin/env bash
# Promise: S3 (the listed grants suffice), K2 (`check` prints each fix).
# Trigger: PUBLIC lacks USAGE on the enum of a published column, and the relay has the documented minimal role. CONTROL=1 keeps that privilege.
#   In VARIANT=code an index calls the owner's function, so the copy must stop with a grant that resumes it.
# Effect: the copy is `blocked` with "permission denied for type"; `check` and `status` advise only grants that the role already has.
# Cause: the confined read of an ordinary owner's table needs USAGE on its types, which a plain SELECT does not.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE ROLE pgfanout LOGIN REPLICATION" "CREATE SCHEMA pgfanout AUTHORIZATION pgfanout" "GRANT pg_read_all_data TO pgfanout" \
  "CREATE ROLE pgfanout_confined ROLE pgfanout" "CREATE ROLE application" "CREATE TYPE color AS ENUM ('red')" \
  "CREATE TABLE t (id int PRIMARY KEY, color color, colors color[])" "ALTER TABLE t OWNER TO application" "INSERT INTO t VALUES (1, 'red')" "CREATE PUBLICATION p"
is_control || query_publisher "REVOKE USAGE ON TYPE color FROM PUBLIC"
[ "${VARIANT:-}" != code ] || query_publisher "CREATE FUNCTION negate(int) RETURNS int IMMUTABLE RETURN -\$1" "ALTER FUNCTION negate OWNER TO application" \
  "CREATE INDEX ON t (negate(id))" "GRANT application TO pgfanout"
PUBLISHER_DSN="$(format_dsn "$PUBLISHER_PORT") user=pgfanout" start_replication
query_publisher "ALTER PUBLICATION p ADD TABLE t"
has_settled() { wait_for_subscriber 1 || has_state blocked; }
wait_until 30 has_settled || fail_setup "neither copied nor blocked"
if [ "${VARIANT:-}" = code ] && ! is_control; then
  find_grant() { grant_sql=$(get_status_field error | grep -o "GRANT USAGE ON TYPE .* TO pgfanout"); }
  wait_until 30 find_grant && query_publisher "$grant_sql" || record_fault "no grant is printed"
fi
wait_for_subscriber 40 || record_fault "$(print_status)"
exit_with_result
