#!/usr/bin/env bash
# Promise: C1, S3: a published table is copied, and a superuser's privileges suffice.
# Trigger: a partitioned table has an index on an SQL function of its schema, and one partition has another owner. CONTROL=1 keeps one owner.
# Expected: the copy completes, as with 0.3.0.
# Actual: blocked with "permission denied for schema app". The remedy, grants to the relay's role, cannot help a superuser.
# Cause: ChooseConfinement (internal/publisher/confinement.go) plans the query as pg_checkpoint, which cannot parse the function's body.
. "$(dirname "$0")/../lib.sh"
start_servers
query_publisher <<'SQL' || fail_setup "create table app.t"
CREATE ROLE app; CREATE ROLE maintenance IN ROLE app; CREATE SCHEMA app AUTHORIZATION app; SET ROLE app;
CREATE FUNCTION app.trim_text(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT btrim($1)';
CREATE FUNCTION app.normalize_text(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT lower(app.trim_text($1))';
CREATE TABLE app.t (id int PRIMARY KEY, note text) PARTITION BY RANGE (id); CREATE TABLE app.t1 PARTITION OF app.t DEFAULT;
CREATE INDEX ON app.t (app.normalize_text(note)); INSERT INTO app.t VALUES (1, 'a');
RESET ROLE; CREATE PUBLICATION p FOR TABLE app.t;
SQL
is_control || query_publisher "ALTER TABLE app.t1 OWNER TO maintenance"
print_config 1 "$PUBLISHER_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 20 || record_fault "$(print_status)"
exit_with_result
