#!/usr/bin/env bash
# Promise: T1, T4, T5: a subscriber's type either preserves a value or stops the subscription.
# Trigger: the encodings have no direct conversion, a text column is varchar(5) on the subscriber, and a value of six characters has
#   one beyond ASCII and ends with a space. CONTROL=1 uses only ASCII.
# Expected: the subscription stops, because varchar(5) would remove the space.
# Actual: it silently stores the shortened value.
# Cause: appendTranscoded in internal/apply/target/transcoding.go passes text to checkLength after the conversion has overwritten it in place.
. "$(dirname "$0")/../lib.sh"
export PGCLIENTENCODING=UTF8
VALUE='cafés '; is_control && VALUE='cafes '
start_servers
set_encoding "$PUBLISHER_PORT" WIN1252
set_encoding "$SUBSCRIBER_PORT" LATIN9
query_publisher "CREATE TABLE item (id int PRIMARY KEY, label text)" "CREATE PUBLICATION p FOR TABLE item"
query_subscriber "CREATE TABLE item (id int PRIMARY KEY, label varchar(5))"
start_replication
query_publisher "INSERT INTO item VALUES (1, '$VALUE')"
wait_until 30 has_settled || fail_setup "the subscription is neither current nor blocked"
has_state blocked || has_result "$SUBSCRIBER_PORT" "SELECT label FROM item" "$VALUE" ||
  record_fault "label: expected '$VALUE', actual '$(query_subscriber "SELECT label FROM item")': $(print_status)"
exit_with_result
