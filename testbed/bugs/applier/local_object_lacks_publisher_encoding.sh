#!/usr/bin/env bash
# Promise: T1, T4: encodings mix, and the subscriber may have its own columns and indexes.
# Trigger: the publisher is LATIN1, and the UTF8 subscriber's table has a column whose name LATIN1 lacks. VARIANT=index uses the name of an index,
#   VARIANT=label an enum label of a local column, and VARIANT=view a constant of a view on a column whose type changes. CONTROL=1 uses only LATIN1.
# Expected: the ASCII rows arrive; the view stops the subscription with repair SQL.
# Actual: a conflict with SQLSTATE 22P05, which names no table or object.
# Cause: the applier reads the subscriber's catalog with the publisher's client_encoding, and FormatUnicodeEscapes covers only some expressions.
. "$(dirname "$0")/../lib.sh"
export PGCLIENTENCODING=UTF8
NAME=zł; is_control && NAME=zé
CHANGE_SQL="INSERT INTO item VALUES (1, 1)"
case ${VARIANT:-} in
  index) LOCAL_SQL="CREATE UNIQUE INDEX $NAME ON item (price)" ;;
  label) LOCAL_SQL="CREATE TYPE currency AS ENUM ('$NAME'); ALTER TABLE item ADD unit currency" ;;
  view) LOCAL_SQL="CREATE VIEW report AS SELECT price || '$NAME' FROM item" CHANGE_SQL="ALTER TABLE item ALTER price TYPE bigint" ;;
  *) LOCAL_SQL="ALTER TABLE item ADD $NAME int" ;;
esac
start_servers
query_publisher '\c template1' "DROP DATABASE postgres" "CREATE DATABASE postgres TEMPLATE template0 ENCODING 'LATIN1' LOCALE 'C'" || fail_setup "encoding LATIN1"
query_both "CREATE TABLE item (id int PRIMARY KEY, price int)"
query_publisher "CREATE PUBLICATION p FOR TABLE item"
start_replication
query_subscriber "$LOCAL_SQL" && query_publisher "$CHANGE_SQL" || fail_setup "$LOCAL_SQL"
wait_until 30 is_current_or_stopped 1 || fail_setup "the subscription is neither current nor stopped"
! print_status | grep 22P05 || record_fault "a local object has stopped the subscription with an encoding error"
exit_with_result
