#!/usr/bin/env bash
# Promise: S4: a less privileged owner's functions that a write calls are confined.
# Trigger: under a running applier, the ordinary owner of a subscriber's schema replaces a superuser's table with one whose CHECK calls its function.
#   The publisher then inserts many rows. With VARIANT=partitioned the superuser's table is partitioned. CONTROL=1 omits the CHECK.
# Expected: the function runs as the owner, or the subscription stops before it runs.
# Actual: it runs as the applier's role, a superuser in the README's setup.
# Cause: a schema's owner is no controlling role, so the table has no executor. Its statement names it, and the guard of a COPY or of a partitioned table follows the write.
. "$(dirname "$0")/../lib.sh"
start_servers
set_up_publisher "CREATE SCHEMA app" "CREATE TABLE app.t (id int PRIMARY KEY)" "CREATE PUBLICATION p FOR TABLE app.t"
create_role "$SUBSCRIBER_PORT" app
set_up_as_role app "$SUBSCRIBER_PORT" "$(format_marker_function app.mark)"
partitioning_sql= check_sql="CHECK (app.mark(id) >= 0)"
[ "${VARIANT:-}" != partitioned ] || partitioning_sql="PARTITION BY RANGE (id); CREATE TABLE app.t_all PARTITION OF app.t DEFAULT"
if is_control; then check_sql=; fi
set_up_subscriber "CREATE TABLE app.t (id int PRIMARY KEY) $partitioning_sql"
start_replication
set_up_publisher "INSERT INTO app.t VALUES (0)"
wait_for_subscriber 30 || fail_setup "the first row"
set_up_as_role app "$SUBSCRIBER_PORT" "DROP TABLE app.t; CREATE TABLE app.t (id int PRIMARY KEY $check_sql)"
set_up_publisher "INSERT INTO app.t SELECT generate_series(1, 2000)"
wait_for_outcome
expect_no_marker subscriber postgres "the function of the schema's owner"
exit_with_result
