#!/usr/bin/env bash
# Promise: R4, R7; docs/sizing.md: "The relay may be distant".
# Trigger: the subscription's dsn has two hosts, and the applier's TLS link to the relay has a round trip of 400 ms. CONTROL=1 lists only the primary.
# Expected: the subscription streams. Actual: it stays `disconnected` with "no relay has named the subscriber's primary".
# Cause: sendPrimaryRequest (internal/apply/failover/failover.go) allowed 1 s for a new connection, its TLS handshake and the request: three round trips.
. "$(dirname "$0")/../lib.sh"
# start_delay_proxy LISTEN_PORT TARGET_PORT ROUND_TRIP_MS
start_delay_proxy() { python3 - "$@" >>proxy.log 2>&1 <<'PYTHON' &
import asyncio, sys
listen_port, target_port, round_trip_ms = map(int, sys.argv[1:])
async def forward_bytes(reader, writer):
    loop = asyncio.get_running_loop()
    while data := await reader.read(65536):
        loop.call_later(round_trip_ms / 2000, writer.write, data)
    await asyncio.sleep(round_trip_ms / 1000)
    writer.close()
async def serve_client(client_reader, client_writer):
    await asyncio.sleep(round_trip_ms / 1000)
    server_reader, server_writer = await asyncio.open_connection("127.0.0.1", target_port)
    await asyncio.gather(forward_bytes(client_reader, server_writer), forward_bytes(server_reader, client_writer))
async def run_proxy():
    await (await asyncio.start_server(serve_client, "192.0.2.1", listen_port)).serve_forever()
asyncio.run(run_proxy())
PYTHON
}
ip address add 192.0.2.1/32 dev lo || fail_setup "a local address that requires TLS"
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$SUBSCRIBER_STANDBY_PORT" "$SUBSCRIBER_PORT"
subscriber_ports="$SUBSCRIBER_PORT $SUBSCRIBER_STANDBY_PORT" address_port=$((BASE_PORT + 21)) listen_port=$((BASE_PORT + 30))
! is_control || subscriber_ports=$SUBSCRIBER_PORT
TOP_KEYS='credentials_directory = "credentials"' RELAY_KEYS="listen_address = \"0.0.0.0:$listen_port\""
print_config 1 "$PUBLISHER_PORT" "$subscriber_ports" | sed "s/127.0.0.1:$address_port/192.0.2.1:$address_port/" >pgfanout.toml
"$PGFANOUT" credentials >credentials.log 2>&1 || fail_setup "pgfanout credentials"
start_delay_proxy "$address_port" "$listen_port" 400
query_publisher "INSERT INTO t VALUES (1)"
start_relay relay1; start_applier
wait_until 35 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 1 || record_fault "the subscriber has no row after 35 s: $(tail -n 1 applier.log | cut -c31-)"
exit_with_result
