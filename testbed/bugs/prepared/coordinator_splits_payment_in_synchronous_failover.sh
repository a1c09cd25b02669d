#!/usr/bin/env bash
# Promise: the coordinator never ends a payment differently on its two databases (journal/decisions/coordinator.md). Its package
#   comment excepts only a failover to an asynchronous standby.
# Trigger: the publisher's primary loses the link to its synchronous standby while verdicts are due. After the coordinator's
#   request timeout of 10 s, the primary is stopped and the standby is promoted. CONTROL=1 fails over before the timeout.
# Expected: the payments, which have a logged commit and are prepared on the standby, are committed there.
# Actual: the coordinator rolls them back on the new primary as orphans; the ledger has committed them. It exits with 0.
# Cause: testbed/coordinator/participant.go:122 takes SQLSTATE 42704 for an acknowledgment. The first COMMIT PREPARED timed out
#   in the wait for the standby and is committed only locally; payment.go:107 then forgets the commit.
. "$(dirname "$0")/../lib.sh"
start_payment_servers
socat "TCP-LISTEN:$PROXY_PORT,bind=127.0.0.1,reuseaddr" "TCP:127.0.0.1:$PUBLISHER_PORT" & LINK_PID=$!
runuser -u postgres -- "$PG_BIN/pg_basebackup" -D standby -h 127.0.0.1 -p "$PUBLISHER_PORT" -c fast -N || fail_setup "pg_basebackup"
printf '%s\n' "port=$STANDBY_PORT" "primary_conninfo='host=127.0.0.1 port=$PROXY_PORT user=postgres sslmode=disable gssencmode=disable'" >>standby/postgresql.conf
runuser -u postgres -- touch standby/standby.signal
DATA_DIRECTORIES+=(standby); run_pg_ctl standby start || fail_setup "start the standby"
query_publisher "ALTER SYSTEM SET synchronous_standby_names = '*'" "SELECT pg_reload_conf()" >/dev/null
wait_until 30 has_result "$PUBLISHER_PORT" "SELECT sync_state FROM pg_stat_replication" sync || fail_setup "synchronous standby"

PUBLISHER_DSN="host=127.0.0.1,127.0.0.1 port=$PUBLISHER_PORT,$STANDBY_PORT user=postgres dbname=postgres target_session_attrs=read-write"
start_coordinator decisions --max-in-doubt 3 --abort-share 0 --verdict-delay 6s --history history.json
wait_until 20 has_prepared_count "$LEDGER_PORT" 3 || fail_setup "3 prepared payments"
kill_process "$LINK_PID"
has_result "$LEDGER_PORT" "SELECT count(*) FROM ledger_entries" 0 || fail_setup "the verdicts preceded the link failure"
wait_until 30 has_result "$LEDGER_PORT" "SELECT count(*) FROM ledger_entries" 3 || fail_setup "verdicts on the ledger"
has_repeated_verdicts() { [ "$(grep -c '"outcome":"refused"' history.json)" -ge 3 ]; }
is_control || { wait_until 25 has_repeated_verdicts; sleep 2; }
run_pg_ctl publisher -m immediate stop
has_result "$STANDBY_PORT" "SELECT pg_promote()" t || fail_setup "promote the standby"
wait_until 30 has_result "$STANDBY_PORT" "SELECT count(*) FROM pg_prepared_xacts WHERE gid ~ ':[123]:publisher'" 0
kill "$COORDINATOR_PID"; wait "$COORDINATOR_PID"; echo "coordinator: exit code $?"
jq -r 'select((.payment | endswith(":1")) and .outcome != "sent") | [.time[11:19], .operation, .participant, .outcome, .sqlstate] | join(" ")' history.json
check_atomicity "$STANDBY_PORT"
exit_with_result
