#!/usr/bin/env bash
# Promise: T1: encodings "may differ"; only a character that the subscriber cannot represent stops the subscription.
# Trigger: a WIN1252 publisher and a LATIN1 subscriber (also LATIN1 to LATIN9), with nothing but ASCII in the table.
# Expected: the rows arrive.
# Actual: check fails and the subscription is blocked with 'invalid value for parameter "client_encoding"'; the remedy is another encoding.
# Cause: internal/base/sqlconn/sqlconn.go sets client_encoding to the publisher's encoding, and PostgreSQL has a direct conversion for few pairs without UTF8.
. "$(dirname "$0")/../lib.sh"
start_servers
subscriber_encoding=LATIN1
if is_control; then subscriber_encoding=UTF8; fi
create_databases WIN1252 "$subscriber_encoding"
query_publisher "CREATE TABLE t (id int PRIMARY KEY)" "INSERT INTO t VALUES (1)" "CREATE PUBLICATION p FOR TABLE t" || fail_setup "schema"
fail_setup() { [ "$1" = "initial copy" ] || { echo "SETUP FAILED: $*"; exit 2; }; }
start_replication
require_equal "TABLE t"
exit_with_result
