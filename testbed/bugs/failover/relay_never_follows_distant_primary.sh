#!/usr/bin/env bash
# Promise: R4, R5: the relays follow a promoted standby. No document limits the round trip between a relay and the publisher.
# Trigger: the promoted standby has a round trip of 250 ms to the relay, as in another region. CONTROL=1 uses 50 ms.
# Expected: the stream continues, with more lag. Actual: the relay is `stalled` for good with "context deadline exceeded", and applies nothing.
# Cause: inspectPrimary (internal/relay/replicate.go:205) gives a new connection and about 25 sequential round trips a fixed inspectionTimeout
#   of 5 s, and every attempt starts over. TLS and SCRAM add round trips, and so lower the limit.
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
    await (await asyncio.start_server(serve_client, "127.0.0.1", listen_port)).serve_forever()
asyncio.run(run_proxy())
PYTHON
}
start_servers
query_both "CREATE TABLE t (id int PRIMARY KEY)"; query_publisher "CREATE PUBLICATION p FOR TABLE t"
create_standby standby "$STANDBY_PORT" "$PUBLISHER_PORT"
round_trip_ms=${ROUND_TRIP_MS:-250}
! is_control || round_trip_ms=50
start_delay_proxy "$PROXY_PORT" "$STANDBY_PORT" "$round_trip_ms"
print_config 1 "$PUBLISHER_PORT $PROXY_PORT" "$SUBSCRIBER_PORT" >pgfanout.toml
start_relay relay1; start_applier
wait_for_subscriber 30 || fail_setup "initial copy"
wait_until 20 has_result "$STANDBY_PORT" "SELECT count(*) FROM pg_replication_slots" 1 || fail_setup "the relay's slot on the standby"

run_pg_ctl publisher -m fast stop; promote_standby "$STANDBY_PORT"
run_sql "$STANDBY_PORT" "INSERT INTO t VALUES (1)"
wait_until 30 has_result "$SUBSCRIBER_PORT" "SELECT count(*) FROM t" 1 || record_fault "the subscriber lacks a commit after 30 s at round_trip_ms=$round_trip_ms: $(print_status)"
exit_with_result
