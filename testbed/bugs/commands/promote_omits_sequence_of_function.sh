#!/usr/bin/env bash
# Promise: A4, A5, K6: the script of verify --schema adds the sequences of defaults, and promote advances them.
# Trigger: defaults name their sequences in strings, and the slice lacks another table of the schema. CONTROL=1 publishes that too.
#   VARIANT=nested calls the function from the body of another.
# Expected: the promoted subscriber continues with the publisher's next values, and has no unrelated sequence.
# Actual: promote prints "ready for writes", and an INSERT fails: relation "code_sequence" does not exist.
# Cause: cli/schemadiff finds the sequences of a default in pg_depend, which has nothing for the body of a PL/pgSQL function.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher <<'SQL' || fail_setup schema
CREATE SCHEMA "Keys"; CREATE SCHEMA tenant; CREATE TABLE other (id int);
CREATE SEQUENCE code_sequence; CREATE SEQUENCE tenant.code_sequence; CREATE SEQUENCE "Keys"."Batch.No" START 10; CREATE SEQUENCE late START 100;
CREATE FUNCTION generate_code() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN NEXTVAL( 'Code_Sequence') || '-' || nextval('"Keys"."Batch.No"'); END $$;
CREATE TABLE parcel (code text PRIMARY KEY DEFAULT generate_code(), number int DEFAULT nextval('late'::text));
CREATE PUBLICATION p FOR TABLE parcel;
SQL
is_control && query_publisher "ALTER PUBLICATION p ADD TABLE other"
[ "${VARIANT:-}" != nested ] || is_control || query_publisher "CREATE FUNCTION get_code() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN generate_code(); END';
  ALTER TABLE parcel ALTER code SET DEFAULT get_code()"
start_replication
"$PGFANOUT" verify s --schema >missing.sql || query_subscriber <missing.sql || fail_setup "schema script"
query_publisher "INSERT INTO parcel DEFAULT VALUES"
"$PGFANOUT" promote s || record_fault "promote failed"
has_result "$SUBSCRIBER_PORT" "INSERT INTO parcel DEFAULT VALUES RETURNING *" "2-11|101" || record_fault "the INSERT did not get the next values"
is_control || has_result "$SUBSCRIBER_PORT" "SELECT to_regclass('tenant.code_sequence')" "" || record_fault "an unrelated sequence was created"
exit_with_result
