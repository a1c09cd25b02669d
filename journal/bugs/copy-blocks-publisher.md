# A paused relay blocked DDL and the writes behind it

**Found by:** Independent tests of copies and failovers, by a model: `copies/copy_plan_blocks_publisher_writes`,
`failover/paused_relay_blocks_publisher_writes`.

**Symptom:** An INSERT on the publisher waited behind `ALTER TABLE` for as long as the relay was paused.

**Cause:** Planning kept its locks on the connection that only later ran the guard. The guard sent a message in each iteration, and blocked
once the socket was full.

**Fix:** The guard starts with the snapshot, and planning uses a guarded connection and releases each partition's lock.
`client_connection_check_interval` replaces the messages.

**Test:** The scripts, which pause the relay at an exact moment.

**Cost:** Speed: more round trips to plan each partition; a silent publisher ends a snapshot after 15 s instead of 8 s.

**Rejected or open:** A publisher on Windows lacks that setting, and no timeout of the server interrupts a blocked write. There the guard sends its messages only
while it has no backend to guard, so a full socket cannot suspend it at a time that matters. `TestGuardSendsNothingWhileItHasABackendToGuard` runs that loop on
Linux; no Windows server was tested.
