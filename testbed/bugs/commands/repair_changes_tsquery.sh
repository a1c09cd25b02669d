#!/usr/bin/env bash
# Promise: K7 (repair corrects the reported rows), T2.
# Trigger: repair restores a missing row with the tsquery 'a & (b & c)'. CONTROL=1 uses '(a & b) & c'.
# Expected: the restored value equals the publisher's, or repair refuses.
# Actual: repair exits with 0, and the value is unequal.
# Cause: buildText (internal/cli/verify/query.go) treats only xml specially, although tsqueryout omits parentheses that equality does not ignore.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE alert (id int PRIMARY KEY, query tsquery)"
value='a & (b & c)'; is_control && value='(a & b) & c'
set_up_publisher "CREATE PUBLICATION p FOR TABLE alert" "INSERT INTO alert VALUES (1, '$value')"
start_configured_replication 30
set_up_subscriber "DELETE FROM alert"
run_command repair s || exit_with_result
expect_equal_rows "SELECT query = '$value' FROM alert"
exit_with_result
