#!/usr/bin/env bash
# Promise: S4: triggers run as the table's owner.
# Trigger: On a PostgreSQL 17 subscriber, one transaction writes tables of the ordinary roles alice and bob. The trigger of alice's table writes
#   a table of her group role, which has a deferred trigger.
# Expected: the deferred trigger runs as alice or as the group role, or the subscription stops.
# Actual: it runs as bob, with whom alice shares no privilege.
# Cause: internal/apply/target/confinement.go:145 fires the remaining events in the executor of the last owner.
PG_BIN=${POSTGRES_ROOT:?}/17/bin
. "$(dirname "$0")/../lib.sh"
start_servers
set_up_publisher "CREATE SCHEMA alice" "CREATE SCHEMA bob" "CREATE TABLE alice.t (id int PRIMARY KEY)" "CREATE TABLE bob.t (id int PRIMARY KEY)" "CREATE PUBLICATION p FOR ALL TABLES"
create_role "$SUBSCRIBER_PORT" alice; create_role "$SUBSCRIBER_PORT" bob
set_up_subscriber "CREATE ROLE auditors ROLE alice" "GRANT ALL ON SCHEMA alice TO auditors"
set_up_as_role alice "$SUBSCRIBER_PORT" "CREATE TABLE alice.t (id int PRIMARY KEY)" "CREATE TABLE alice.audit (id int)" \
  "CREATE FUNCTION alice.write_audit() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN INSERT INTO alice.audit VALUES (NEW.id); RETURN NEW; END \$\$" \
  "CREATE TRIGGER write_audit AFTER INSERT ON alice.t FOR EACH ROW EXECUTE FUNCTION alice.write_audit()" "ALTER TABLE alice.t ENABLE ALWAYS TRIGGER write_audit" \
  "CREATE FUNCTION alice.mark() RETURNS trigger LANGUAGE plpgsql AS \$\$ BEGIN $WRITE_MARKER RETURN NEW; END \$\$" \
  "CREATE CONSTRAINT TRIGGER mark AFTER INSERT ON alice.audit INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION alice.mark()" "ALTER TABLE alice.audit ENABLE ALWAYS TRIGGER mark"
is_control || set_up_as_role alice "$SUBSCRIBER_PORT" "ALTER TABLE alice.audit OWNER TO auditors"
set_up_as_role bob "$SUBSCRIBER_PORT" "CREATE TABLE bob.t (id int PRIMARY KEY)" "CREATE FUNCTION bob.pass_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'" \
  "CREATE TRIGGER pass_row BEFORE INSERT ON bob.t FOR EACH ROW EXECUTE FUNCTION bob.pass_row()" "ALTER TABLE bob.t ENABLE ALWAYS TRIGGER pass_row"
start_replication
set_up_publisher "INSERT INTO alice.t VALUES (1); INSERT INTO bob.t VALUES (1)"
wait_until_current_or_stopped
expect_no_marker subscriber bob "alice's deferred trigger"
expect_no_marker subscriber postgres "alice's deferred trigger"
exit_with_result
