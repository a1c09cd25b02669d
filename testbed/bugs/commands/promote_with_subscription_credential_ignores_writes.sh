#!/usr/bin/env bash
# Promise: A5 (promote refuses while the publisher still commits to the slice), P1.
# Trigger: `promote` runs on the subscriber's machine of docs/quick-start.md, which has only that subscription's credential,
#   while a forgotten writer keeps committing on the publisher.
# Expected: a refusal, as with operator.pem (the control).
# Actual: "it is ready for writes" and exit code 0, without a warning. The slot is dropped, and the commits never arrive.
# Cause: internal/cli/cutover.go:78 returns nil if the credential may not read the change log. That omits the test for later
#   commits together with the test for transactions in doubt.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE orders (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE orders"
write_config; sed -i '1i credentials_directory = "credentials"' pgfanout.toml
"$PGFANOUT" credentials >/dev/null || fail_setup credentials
mkdir -p warehouse/credentials; cp pgfanout.toml warehouse/; cp -p credentials/subscription-s.pem warehouse/credentials/
! is_control || cp -p credentials/operator.pem warehouse/credentials/
# A loopback relay needs no credential from its own user, so another user stands for the other machine.
install -m 755 "$PGFANOUT" warehouse/pgfanout; chown -R postgres warehouse
start_relay; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"

query_publisher 'DO $$ BEGIN FOR id IN 1..1000000 LOOP INSERT INTO orders VALUES (id); COMMIT; PERFORM pg_sleep(0.001); END LOOP; END $$' 2>/dev/null &
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) > 100 FROM orders" t || fail_setup load
if runuser -u postgres -- warehouse/pgfanout promote s -c warehouse/pgfanout.toml; then
  record_fault "promoted while the publisher commits: $(query_publisher "SELECT count(*) FROM orders") rows on the publisher, $(query_subscriber "SELECT count(*) FROM orders") on the subscriber"
fi
exit_with_result
