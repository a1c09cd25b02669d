#!/usr/bin/env bash
# Promise: C1, S3: a published table is copied, and the listed grants suffice.
# Trigger: the publisher logs DDL to a table by an event trigger. The relay's role is no superuser, and is a member of the owner of a
#   plain table, which has no function. CONTROL=1 omits the event trigger.
# Expected: the copy completes after the grant that check prints.
# Actual: blocked with "permission denied for table ddl_log". An event trigger that restricts DDL has the same effect.
# Cause: Confinement.createFunction (internal/publisher/confinement.go) runs DDL for every range, also if the table has no code of its
#   owner, and suppresses event triggers only if the role may set session_replication_role on the publisher.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher "CREATE ROLE app; CREATE ROLE pgfanout LOGIN REPLICATION IN ROLE app, pg_read_all_data; GRANT CREATE ON DATABASE postgres TO pgfanout" \
  "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1); ALTER TABLE t OWNER TO app; CREATE PUBLICATION p FOR TABLE t" || fail_setup "create table t"
print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" | sed "s/port=$PUBLISHER_PORT user=postgres/port=$PUBLISHER_PORT user=pgfanout/" >pgfanout.toml
start_relay relay1; wait_for_relay relay1
is_control || query_publisher <<'SQL' || fail_setup "create the event trigger"
CREATE TABLE ddl_log (tag text);
CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.ddl_log VALUES (tg_tag); END $$;
CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl();
SQL
"$PGFANOUT" check 2>&1 | sed -n 's/.*on the publisher: \(GRANT SET ON PARAMETER session_replication_role TO pgfanout;\)$/\1/p' | query_publisher
start_applier
wait_for_subscriber 20 || record_fault "$(print_status)"
exit_with_result
