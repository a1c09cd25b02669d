#!/usr/bin/env bash
# Promise: K6, T1, A4: encodings mix freely, and what only the subscriber has is no difference.
# Trigger: the subscriber has a table, a column, a type and a function whose names the publisher's LATIN1 cannot represent.
#   VARIANT=transcoded gives it WIN1251 instead of UTF8. CONTROL=1 uses ASCII names.
# Expected: the script completes the published tables, and promote succeeds.
# Actual: both commands fail with "has no equivalent in encoding LATIN1".
# Cause: cli/schemadiff reads the subscriber's whole catalog in the publisher's encoding.
. "$(dirname "$0")/../lib.sh"
export PGCLIENTENCODING=UTF8
start_servers
set_encoding "$PUBLISHER_PORT" LATIN1
[ "${VARIANT:-}" != transcoded ] || set_encoding "$SUBSCRIBER_PORT" WIN1251
name=отчет; is_control && name=report
query_publisher "CREATE TYPE unit AS ENUM ('°C'); CREATE TABLE \"probe°\" (id serial PRIMARY KEY, note text DEFAULT '°', unit unit GENERATED ALWAYS AS ('°C') STORED);
  CREATE PUBLICATION p FOR TABLE \"probe°\"" || fail_setup schema
query_subscriber "CREATE TYPE ${name}_kind AS ENUM ('$name'); CREATE TABLE $name (id serial PRIMARY KEY); CREATE FUNCTION $name() RETURNS int RETURN 1; CREATE SCHEMA $name"
start_replication
query_subscriber "ALTER TABLE \"probe°\" ADD local text DEFAULT '$name'"
query_publisher 'INSERT INTO "probe°" DEFAULT VALUES'
"$PGFANOUT" verify s --timeout 20s || record_fault "verify failed"
"$PGFANOUT" verify s --schema >missing.sql
[ $? = 7 ] && query_subscriber <missing.sql || record_fault "verify --schema printed no valid script"
"$PGFANOUT" promote s --timeout 20s || record_fault "promote failed"
has_result "$SUBSCRIBER_PORT" 'INSERT INTO "probe°" DEFAULT VALUES RETURNING id, note, unit' "2|°|°C" || record_fault "the INSERT did not get the defaults"
exit_with_result
