#!/usr/bin/env bash
# Promise: S3 (the listed grants suffice), K2 (`check` prints each fix).
# Trigger: PUBLIC lacks USAGE on the enum of a published column, and the relay has the documented minimal role. CONTROL=1 keeps that privilege.
#   In VARIANT=code an index calls the owner's function, which counts its calls as the relay's role. The copy must succeed, and `verify` must print a sufficient grant.
#   VARIANT=nested adds the types for which the copy's query has expressions.
# Effect: the copy is `blocked` with "permission denied for type"; `check` and `status` advise only grants that the role already has.
# Cause: the confined read of an ordinary owner's table needs USAGE on its types, which a plain SELECT does not.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE ROLE pgfanout LOGIN REPLICATION" "CREATE SCHEMA pgfanout AUTHORIZATION pgfanout" "GRANT pg_read_all_data TO pgfanout" \
  "CREATE ROLE pgfanout_confined ROLE pgfanout" "CREATE ROLE application" "CREATE TYPE color AS ENUM ('red')" \
  "CREATE TABLE t (id int PRIMARY KEY, color color, colors color[])" "ALTER TABLE t OWNER TO application" "INSERT INTO t VALUES (1, 'red')" "CREATE PUBLICATION p"
is_control || query_publisher "REVOKE USAGE ON TYPE color FROM PUBLIC"
[ "${VARIANT:-}" != code ] || query_publisher "CREATE FUNCTION negate(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS \$\$ BEGIN IF current_user = 'pgfanout' THEN PERFORM nextval('public.escape_count'); END IF; RETURN -\$1; END \$\$" \
  "CREATE SEQUENCE escape_count; GRANT ALL ON escape_count TO PUBLIC" "ALTER FUNCTION negate OWNER TO application" "CREATE INDEX ON t (negate(id)) WHERE id > negate(1)" "GRANT application TO pgfanout"
if [ "${VARIANT:-}" = nested ]; then
  query_publisher "CREATE DOMAIN page AS xml; CREATE DOMAIN pages AS page[]; CREATE TYPE rule AS (path jsonpath, page page); CREATE DOMAIN one_rule AS rule; CREATE DOMAIN rules AS one_rule[]" \
    "ALTER TABLE t ADD page page, ADD pages pages, ADD rule one_rule, ADD rules rules" "REVOKE USAGE ON TYPE page, pages, rule, one_rule, rules FROM PUBLIC" \
    "INSERT INTO t (id, page, pages, rule, rules) VALUES (2, '<a/>', '[2:2]={<a/>}', '(\$.a,<a/>)', '{{\"(\$.a,<a/>)\"},{NULL}}'), (3, E'\n<a/>', E'{\"\n<a/>\"}', NULL, '{}')" || fail_setup "nested types"
fi
PUBLISHER_DSN="$(format_dsn "$PUBLISHER_PORT") user=pgfanout" start_replication
query_publisher "ALTER PUBLICATION p ADD TABLE t"
wait_until 30 has_settled || fail_setup "neither copied nor blocked"
if [ "${VARIANT:-}" = code ] && ! is_control; then
  find_grant() { grant_sql=$({ "$PGFANOUT" verify s 2>&1 || true; } | grep -o "GRANT USAGE ON TYPE .* TO pgfanout"); }
  wait_for_subscriber 40 || record_fault "the copy needs a grant: $(print_status)"
  find_grant && query_publisher "$grant_sql" && "$PGFANOUT" verify s || record_fault "verify prints no sufficient grant"
  has_result "$PUBLISHER_PORT" "SELECT is_called FROM escape_count" f || record_fault "the owner's function ran as the relay's role"
fi
wait_for_subscriber 40 || record_fault "$(print_status)"
expect_equal_rows "SELECT t FROM t ORDER BY id"
exit_with_result
