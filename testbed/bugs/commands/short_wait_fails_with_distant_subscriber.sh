#!/usr/bin/env bash
# Promise: K4, K5: wait exits with 0 once the subscriber has the LSN, and needs no access to the subscriber.
# Trigger: wait has --timeout 1s, and its link to a current subscriber has a round trip of 250 ms. CONTROL=1 uses 2 ms.
# Expected: wait exits with 0.
# Actual: each attempt fails after 5 s with "read the subscriber's position: context canceled".
# Cause: compareReport (internal/cli/status/database.go) cancels the 15 round trips of InspectPosition 3 s after --timeout.
. "$(dirname "$0")/../lib.sh"
start_servers
query_both "CREATE TABLE parcel (id int PRIMARY KEY)"; query_publisher "INSERT INTO parcel VALUES (1)" "CREATE PUBLICATION p FOR TABLE parcel"
start_replication
proxy_port=$((BASE_PORT + 5)) round_trip_ms=${ROUND_TRIP_MS:-250}
! is_control || round_trip_ms=2
python3 - "$proxy_port" "$SUBSCRIBER_PORT" "$round_trip_ms" >proxy.log 2>&1 <<'PYTHON' &
import asyncio, sys
listen_port, target_port, round_trip_ms = map(int, sys.argv[1:])
async def forward_bytes(reader, writer):
    loop = asyncio.get_running_loop()
    while data := await reader.read(65536):
        loop.call_later(round_trip_ms / 2000, writer.write, data)
    await asyncio.sleep(round_trip_ms / 1000)
    writer.close()
async def serve_client(client_reader, client_writer):
    server_reader, server_writer = await asyncio.open_connection("127.0.0.1", target_port)
    await asyncio.gather(forward_bytes(client_reader, server_writer), forward_bytes(server_reader, client_writer))
async def run_proxy():
    await (await asyncio.start_server(serve_client, "127.0.0.1", listen_port)).serve_forever()
asyncio.run(run_proxy())
PYTHON
wait_until 10 has_result "$proxy_port" "SELECT 1" 1 2>/dev/null || fail_setup proxy
sed "s/port=$SUBSCRIBER_PORT/port=$proxy_port/" pgfanout.toml >operator.toml
"$PGFANOUT" wait --config operator.toml --timeout 1s || record_fault "wait fails at round_trip_ms=$round_trip_ms: $(print_status)"
exit_with_result
