#!/usr/bin/env bash
# Promise: T2 (built-in types arrive exactly), T3.
# Trigger: the first copy of the tsquery 'a & (b & c)' into a table that has an ordinary owner and a replica trigger. CONTROL=1 omits that trigger.
# Expected: the value equals the publisher's, and an UPDATE under REPLICA IDENTITY FULL finds its row, as with 0.3.0.
# Actual: the value is unequal although verify reports no difference, and the UPDATE stops with "the row does not exist".
# Cause (by reading): avoidInexactLiterals (internal/apply/target/confinement.go) covers only the stream's parameters. The copy's rows still
#   reach the executor as the text of tsqueryout, which omits those parentheses.
. "$(dirname "$0")/lib.sh"
start_servers
query_both "CREATE TABLE document (id int, content tsquery)"
set_up_publisher "ALTER TABLE document REPLICA IDENTITY FULL" "CREATE PUBLICATION p FOR TABLE document" "INSERT INTO document VALUES (1, 'a & (b & c)')"
set_up_subscriber "CREATE ROLE application" "ALTER TABLE document OWNER TO application"
is_control || create_replica_trigger document "AFTER INSERT OR UPDATE" "RETURN NULL"
start_processes
compare_rows "SELECT content = 'a & (b & c)' FROM document"
set_up_publisher "UPDATE document SET id = 2"
check_progress
exit_with_result
