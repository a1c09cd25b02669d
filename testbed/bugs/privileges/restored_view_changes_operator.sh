#!/usr/bin/env bash
# Promise: D4: the objects that the repair SQL drops are re-created, and DDL never changes their meaning silently.
# Trigger: a subscriber's view hides rows by IS DISTINCT FROM on a citext column. The publisher converts another of its columns with USING,
#   and the operator runs the repair SQL, which leaves the view to the applier. With CONTROL=1 a cast succeeds, so the repair SQL creates it.
# Expected: the view still ignores case, as with 0.3.0.
# Actual: it compares as text, and shows the hidden row.
# Cause: the applier runs the statements of pgfanout.dropped_objects with the strict search_path (internal/apply/alter/dependents.go);
#   only restoreSuspended sets AddsCode.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE EXTENSION citext" "CREATE TABLE account (id int PRIMARY KEY, amount text, login citext)"
set_up_publisher "CREATE PUBLICATION p FOR TABLE account" "INSERT INTO account VALUES (1, '$(is_control && echo 1 || echo one)', 'ROOT')"
start_configured_replication 30
set_up_subscriber "CREATE VIEW ordinary_account AS SELECT id, amount FROM account WHERE login IS DISTINCT FROM 'root'"
set_up_publisher "ALTER TABLE account ALTER amount TYPE int USING length(amount)"
wait_until 20 is_stopped || fail_setup "the view does not stop the conversion"
get_status_field failure.repair_sql | query_subscriber >/dev/null || fail_setup "repair SQL"
require_subscriber 30
has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM ordinary_account" 0 ||
  record_fault "the view shows ROOT: $(query_subscriber "SELECT pg_get_viewdef('ordinary_account')" | tr -s '\n ' ' ')"
exit_with_result
