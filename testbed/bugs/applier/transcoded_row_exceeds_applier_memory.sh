#!/bin/bash
# L1: between encodings without a direct conversion, an applier needs more than 256 MiB plus twice the largest row.
# VARIANT=euc has a multibyte encoding, and VARIANT=array a type that is sent as text. VARIANT=non_ascii has no ASCII character. Each value has 150 MiB.
# Cause: the applier holds each value and its whole UTF-8 at once.
. "$(dirname "$0")/../lib.sh"
export PGCLIENTENCODING=UTF8
start_servers
ENCODING=WIN1252 TYPE=text VALUE="repeat('café creme', 15 * 1024 * 1024)"
case ${VARIANT:-} in
euc) ENCODING=EUC_JP VALUE="repeat('café noi', 15 * 1024 * 1024)" ;; # é has three bytes
non_ascii) VALUE="repeat('€', 150 * 1024 * 1024)" ;; # € has three bytes in UTF-8
array) TYPE='text[]' VALUE="ARRAY[$VALUE]" ;;
esac
set_encoding "$PUBLISHER_PORT" "$ENCODING"
is_control || set_encoding "$SUBSCRIBER_PORT" LATIN9
query_publisher "CREATE TABLE item (id int PRIMARY KEY, note $TYPE)" "CREATE PUBLICATION p FOR TABLE item" || fail_setup schema
start_replication
query_publisher "INSERT INTO item VALUES (1, $VALUE)"
wait_for_subscriber 60 || fail_setup "replication of the row"
peak_mib=$(awk '/VmHWM/ {print int($2 / 1024)}' "/proc/$APPLIER_PID/status") limit_mib=$((256 + 2 * 150))
echo "peak memory: $peak_mib MiB"
[ "$peak_mib" -le "$limit_mib" ] || record_fault "expected at most $limit_mib MiB"
exit_with_result
