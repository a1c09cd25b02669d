#!/usr/bin/env bash
# Promise: K6, T1, A4: encodings mix freely, and only the slice is compared.
# Trigger: a WIN1252 publisher has an enum outside the slice whose label was loaded as UTF-8 bytes, of which 0x81 has no Unicode equivalent.
#   With VARIANT=domain that text is in the CHECK of an unused domain. The subscriber is UTF8. CONTROL=1 uses a text whose bytes all convert.
# Expected: verify --schema prints a script, and promote succeeds.
# Actual: both fail with "has no equivalent in encoding UTF8", and name no object.
# Cause: Compare (cli/schemadiff) reads the publisher's whole catalog in UTF-8 if the encodings differ.
. "$(dirname "$0")/../lib.sh"
start_servers
"$PG_BIN/psql" -Xq -v ON_ERROR_STOP=1 "$(format_dsn "$PUBLISHER_PORT") dbname=template1" -c "DROP DATABASE postgres" \
  -c "CREATE DATABASE postgres TEMPLATE template0 ENCODING 'WIN1252' LOCALE 'C'" || fail_setup encoding
label=Ávila; is_control && label=León
type_sql="CREATE TYPE province AS ENUM ('$label')"
[ "${VARIANT:-}" != domain ] || type_sql="CREATE DOMAIN province AS text CHECK (VALUE <> '$label')"
PGCLIENTENCODING=WIN1252 query_publisher "$type_sql; CREATE TABLE parcel (id serial PRIMARY KEY); INSERT INTO parcel DEFAULT VALUES;
  CREATE PUBLICATION p FOR TABLE parcel" || fail_setup schema
start_replication
"$PGFANOUT" verify s --schema >missing.sql
[ $? = 7 ] && query_subscriber <missing.sql || record_fault "verify --schema printed no valid script"
"$PGFANOUT" promote s || record_fault "promote failed"
exit_with_result
