#!/bin/bash
# T1: from LATIN9 to LATIN1, a byte from 0x80 to 0x9f, such as a quotation mark of a Windows client, stops the subscription with
# "no equivalent in UTF8", although PostgreSQL converts it and the subscriber can store it.
# Cause: the Go tables that charset.ToUTF8 uses for most parts of ISO 8859 omit the C1 control characters.
. "$(dirname "$0")/../lib.sh"
export PGCLIENTENCODING=UTF8
start_servers
set_encoding "$PUBLISHER_PORT" LATIN9; set_encoding "$SUBSCRIBER_PORT" LATIN1
byte=92; is_control && byte=e9
query_publisher "CREATE TABLE item (id int PRIMARY KEY, note text)" "CREATE PUBLICATION p FOR TABLE item" || fail_setup schema
start_replication
query_publisher "INSERT INTO item VALUES (1, E'it\\x${byte}s')"
wait_for_subscriber 10
has_result "$SUBSCRIBER_PORT" "TABLE item" "$(query_publisher "TABLE item")" || record_fault "the row has not arrived: $(print_status)"
exit_with_result
