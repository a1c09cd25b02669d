#!/usr/bin/env bash
# Promise: S4 (the functions of a less privileged owner do not run as the applier's role).
# Trigger: the ordinary owner of a subscriber's table rewrites it. While the publisher is scanned, which a short lock prolongs here, the owner
#   changes a column to its own enum that has a cast to text (VARIANT=view: renames the table and creates a view under its name). CONTROL=1 omits that.
# Expected: the owner's function runs as the owner, or not at all.
# Actual: it runs as the applier's role, a superuser, and can write.
# Cause: UnverifiedTable.ReadHistogram (internal/apply/store/unverifiedtables.go) only declares the cursor as the owner. FETCH executes it as the
#   applier's role. The table's name and column types were read before the publisher's scan, without a lock.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE item (id int PRIMARY KEY, note text)"
query_publisher "INSERT INTO item VALUES (1, 'new')" "CREATE PUBLICATION p FOR TABLE item" || fail_setup "publication"
query_subscriber "CREATE ROLE application; GRANT CREATE ON SCHEMA public TO application; ALTER TABLE item OWNER TO application" "SET ROLE application" \
  "CREATE TABLE calls (role_name name); CREATE TYPE label AS ENUM ('new')" \
  "CREATE FUNCTION format_label(label) RETURNS text LANGUAGE sql AS 'INSERT INTO public.calls VALUES (current_user) RETURNING ''new'''" \
  "CREATE CAST (label AS text) WITH FUNCTION format_label(label)" || fail_setup "owner"
start_replication
sleep 2
( while query_publisher "BEGIN; LOCK item; SELECT pg_sleep(0.45); COMMIT" && [ ! -e done ]; do :; done ) >/dev/null &
STATEMENT="ALTER TABLE item ALTER note TYPE label USING note::label"
[ "${VARIANT:-}" != view ] || STATEMENT="ALTER TABLE item RENAME TO former; CREATE VIEW item AS SELECT id, format_label('new') AS note FROM former"
query_subscriber "SET ROLE application" "ALTER TABLE item ADD weight float8 DEFAULT random()" || fail_setup "rewrite"
query_publisher "DO \$\$ BEGIN FOR attempt IN 1..500 LOOP PERFORM pg_sleep(0.01);
  EXIT WHEN EXISTS (SELECT FROM pg_locks WHERE relation = 'item'::regclass AND mode = 'AccessShareLock' AND NOT granted); END LOOP; END \$\$"
is_control || query_subscriber "SET ROLE application" "$STATEMENT" || fail_setup "DDL"
touch done
sleep 8
ROLE_NAMES=$(query_subscriber "SELECT DISTINCT role_name FROM calls WHERE role_name <> 'application'")
[ -z "$ROLE_NAMES" ] || record_fault "the owner's function ran and committed a write as role $ROLE_NAMES"
exit_with_result
