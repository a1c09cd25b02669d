#!/bin/bash
# T1, I3: a starting applier reports a conflict while another client of the subscriber has a prepared transaction whose GID has
# a character that the encoding of the publisher lacks. Cause: it reads every GID of pg_prepared_xacts in that encoding.
. "$(dirname "$0")/../lib.sh"
export PGCLIENTENCODING=UTF8
start_servers
set_encoding "$PUBLISHER_PORT" LATIN1
gid=заказ; is_control && gid=order
query_publisher "CREATE TABLE item (id int PRIMARY KEY)" "CREATE PUBLICATION p FOR TABLE item" || fail_setup schema
start_replication
query_subscriber BEGIN "PREPARE TRANSACTION '$gid'"
stop_applier; start_applier
query_publisher "INSERT INTO item VALUES (1)"
wait_for_subscriber 15 || record_fault "the row has not arrived: $(print_status)"
exit_with_result
