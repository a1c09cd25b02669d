# Joining a copy to the stream

## Problem

A copy must end at a position in commit order, without waiting for 5,000 open transactions or for a
verdict that takes minutes. An SQL snapshot corresponds to no LSN: a commit can be in WAL, and so in the
change log, while no snapshot sees it. The same problem recurs whenever a table joins a running stream.

## Options

| Option | Why not |
|---|---|
| Export the snapshot of a temporary logical slot | It waits for every open and prepared transaction, twice, and uses server-side decoding. Not built. |
| Take a snapshot, stream from an LSN read before it, and skip by XID | It misses the commits that were logged before that LSN and are still invisible. Not built. |
| A second stream for each added table, as built-in replication has | Readers would see that table at another position than the rest. Not built. |
| **Read the log from a horizon, below which every transaction has ended** | Chosen; one algorithm for both cases (package `relay/stream`). |

The cost is that a relay always retains the log from its oldest open transaction, and that a copy reads
that range twice: once to list the unresolved PREPAREs, which the applier needs before the rows, and once
to replay what the snapshot lacks.

`TestCopyIncludesCommitsThatItsSnapshotLacks` makes such commits on demand, with `remote_apply` and a
standby whose replay is paused. It fails if the replay is removed.

## Details that were not obvious

- **A snapshot's xmax is not the next XID.** It follows the last transaction that *ended*, so an open one
  can be above it. `pg_current_xact_id()` would give the right bound but writes a commit record every second.
  `age('3'::xid)` in a transaction without an XID measures from the next XID and writes nothing.
- **The insert LSN is not a position.** It can follow a page header. The copy instead waits until the log
  passes that LSN and takes the log's end, which also proves that the WAL was flushed and, with synchronous
  standbys, replicated.
- **The first log must be complete from its start.** The decoder was first specified to output nothing
  below the bootstrap's consistent LSN. An invisible commit there would have been in neither the first copy
  nor the log. It now outputs whatever the bootstrap's snapshot lacks.
- **A durable pin is not enough.** The stream runs ahead of the applier, whose reports keep advancing
  `restart_lsn` until it reads that a copy is required. The relay also clamps reports in memory, until one
  shows that the copy is applied.
- **A failover can invalidate the horizon** even if it is below the fork, because the verdict that ended a
  transaction may be erased. The horizon therefore stores the LSN by which its transactions had ended.

## A wrong first version

A PREPARE was owed if it had rows under the *new* rules. After `ALTER PUBLICATION` narrows a filter, the
subscriber may hold a prepared transaction whose rows the new filter rejects. It was not owed, so it stayed
prepared, and its locks blocked the copy. A PREPARE is now owed if it touches a source table at all; the
applier rolls it back, and nothing arrives in its place if no row remains. This was found by reading the
code. `TestChangedFilterWithdrawsPreparedRows` fails on the first version.

## `two_phase = false`

The replay needs "a PREPARE and its verdict become one commit", which is also all that `two_phase = false`
needs, so one stage does both. It runs before the filter: the transaction is then filtered by the schema at
its commit, and such a subscription never has owed PREPAREs. A slot stores `two_phase` and its publications,
and a change of either blocks the subscription until `resync`. Otherwise switching to `true` would silently
drop every transaction that was prepared at that moment.
