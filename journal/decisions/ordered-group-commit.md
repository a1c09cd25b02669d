# Ordered group commit

## Problem

`COMMIT PREPARED` always flushes, and becomes visible directly afterwards. P2 and P3 therefore cost one serial flush for each
verdict. With 1 ms added to each flush and 5% two-phase transactions, that bounds a subscriber at 12,000 to 15,000 txn/s.

## Decision

The key `ordered_group_commit` was built (eecbf73) and removed (5e34ae5). To stay, it had to double the rate on the slow disk
and pass the fault campaign. It did neither:

- It reached 1.2 to 1.4 times the serial rate at 5% two-phase, and had no measurable gain at 1%.
- After `pg_terminate_backend`, readers saw snapshots that were no prefix of the commit order.

It was also written too late for the release's final check, so its removal from this release was decided before the measurements.
They are the reason not to restore it.

## Design

The subscriber needs `track_commit_timestamp = on`, `synchronous_standby_names = 'pgfanout_absent'` and `synchronous_commit = local`.
A commit inserts its record, sets its timestamp, flushes, waits for synchronous replication, and then becomes visible.

The scheduler gives each batch and each verdict a ticket and the next of 16 workers. The backends coordinate through unlogged
sequences, whose values are visible before a commit, so there is no sequencer connection and no round trip.

1. A batch writes its rows. It waits only for the batches and verdicts on which a row depends.
2. A ticket waits until its predecessor has a commit timestamp. The commit records are thus in stream order, and share flushes.
3. If the predecessor is not yet visible, the ticket commits with `synchronous_commit = on`, and waits for the absent standby.
   Otherwise it commits as in the serial protocol.
4. When a ticket is visible, its backend ends the successor's wait with `pg_cancel_backend`.

`ROLLBACK PREPARED` sets no timestamp, so it runs alone. Recovery terminates the waiting backends in ticket order, before all others.

## Rates

At eecbf73:

```sh
bin/testbed bench slow-flush-5 slow-flush-1 catchup-5 --skip-built-in --scale 0.3 --repeat 3 \
  --pgfanout bin/pgfanout --pgfanout bin/pgfanout,ordered_group_commit=true --setting track_commit_timestamp=on \
  --setting synchronous_standby_names=pgfanout_absent --setting synchronous_commit=local
```

PostgreSQL 18 ran on 8 cores. Other tests shared the cores and the disk, and took about 60% of those cores in one sample. Ordered group commit
has more handovers, so an idle machine may favor it. Each cell is the median and range of three alternating runs, in txn/s. Every subscriber
equaled its slice.

| Scenario | Flush | Serial | Ordered group commit | Ratio |
|---|---|---|---|---|
| `slow-flush-5` | 1.6 ms | 9,529 (8,760 to 9,941) | 11,853 (11,426 to 12,545) | 1.24 |
| `slow-flush-5`, an earlier series | | 10,802 (9,448 to 11,276) | 14,338 (12,334 to 16,602) | 1.33 |
| `slow-flush-5` on tmpfs | 1.3 ms | 11,814 (10,176 to 12,202) | 14,280 (11,801 to 14,541) | 1.21 |
| `slow-flush-1` | 1.4 ms | 40,719 (40,070 to 49,933) | 46,915 (38,812 to 48,796) | 1.15 |
| `slow-flush-1` on tmpfs | 1.4 ms | 54,536 (31,267 to 62,025) | 48,574 (28,554 to 50,719) | 0.89 |
| `catchup-5` | 0.15 ms | 22,503 (11,246 to 29,501) | 15,985 (10,774 to 17,368) | 0.71 |

A further series of `slow-flush-5` gave 6,066 serial and 4,695 grouped. The machine's load rose during it, and both rates fell by about half.

| Variant, on `slow-flush-5` | With it | Without it |
|---|---|---|
| `busy_wait = false` (one run; serial had 9,147) | 13,875 | 13,192 |
| `max_connections = 64` (the same run) | 12,536 | 13,192 |
| A rollback shares its predecessor's flush (tmpfs; not committed) | 15,962 (11,314 to 18,708) | 14,280 (11,801 to 14,541) |
| That, and `commit_delay = 500` for the workers | 13,548 (13,445 to 15,348) | 14,280 (11,801 to 14,541) |

No variant exceeds the noise. The key also raised the backends from 26 to 36, and their private memory from 109 to 165 MiB.

### Why the gain is small

A prototype with independent batches, no rollbacks and all PREPAREs done beforehand reached 1,530 to 2,240 verdicts a second, against
610 to 650. It was wrong to expect that of a real stream:

- A queued batch keeps its row locks until its flush, while a serial batch commits without one. In freight, 9% of the batches depend on their
  direct predecessor or its verdicts at 5% two-phase, and 64% at 1%. The longest dependency path allows 5.4 and 2.4 verdicts for each flush,
  with unlimited workers, no CPU time, and rollbacks counted as commits.
- After each such wait and each rollback the queue is empty. The first verdict then starts a flush alone, and the others wait for a second one.
- In 200 samples of `pg_stat_activity`, a worker was flushing 78% of the time, and on average only 3.5 tickets were waiting for a flush or a cancellation.

## Faults

`bin/testbed faults --ordered-group-commit --features '' --relays 1 --only NAME` adds 5 ms to each flush, so that commits queue.
Each run injected one kind of fault for about a minute.

| Fault | Injections | Violations |
|---|---|---|
| `kill-applier` | 18 | 0 |
| `kill-subscriber` | 14 | 0; every checked snapshot after crash recovery was a prefix |
| `restart-subscriber` | 4 | 0 |
| `replace-paused-applier` | 6 | 0 |
| `terminate-applier-backend`, seed 1 | 11 | **10 of P2**, in two snapshots; one lacked at least five earlier transactions |
| `terminate-applier-backend`, seed 2 | 6 | 0 |
| `terminate-applier-backend`, seed 3, serial protocol with the same server settings | 9 | 0 |

The violation follows from the design. `SyncRepWaitForLSN` returns at any cancellation or termination, and the transaction, which is
already durable, becomes visible before its predecessors. The applier cannot prevent that. The checker found no lost or repeated transaction.

A killed applier was expected to leave commits waiting. In eight kills directly after a waiting commit was seen, none was
waiting a second later, because step 4 is in the same pipeline as the commit. Another connection that set `synchronous_commit = on`
did block, despite its `statement_timeout`. pgfanout's own connections set that value, and had to use `local` on such a server.

Not tested: power loss, a reload, subscriber failover, conflicts, and the other faults of the campaign. The scheduler's simulator has no model of the queue.

## A design with neither concession

This SQL experiment uses a server with default settings, apart from `max_prepared_transactions`, and runs every verdict.

- The predecessor's wait event, `WALWrite` or `WalSync`, replaces the commit timestamp as the sign that its record is inserted.
- A reader barrier replaces the wait for a standby. Before a group of 32 commits and verdicts starts, another connection requests `LOCK TABLE`.
  The request waits for the group's own locks, and new readers wait behind it. It is canceled when the whole group is visible.

Each run had 1,440 verdicts, alternating with independent one-row batches, and 1 ms added to each flush. Two readers paused for 0 to 10 ms
between snapshots. The table has three alternating runs, and counts the snapshots that were no prefix.

| Mode | Verdicts a second | `READ COMMITTED` | `REPEATABLE READ` |
|---|---|---|---|
| Serial | 523 to 598 | 0 of 1,224 | 0 of 1,220 |
| Ordered by wait event | 1,067 to 1,307 | 43 of 565 | 51 of 589 |
| That, with the reader barrier | 946 to 1,086 | 0 of 316 | **20 of 321** |

It passes the bound by a factor of 1.6 to 2.1, and violates P2: `REPEATABLE READ` takes its snapshot before it waits for the lock.
A first run without the pauses showed no violation in 1,622 such snapshots, probably because the reader reached each barrier before the first commit.
The barrier also blocks readers, and cannot stop one that already holds its lock. A backend can report `WALWrite` before its record is inserted,
when the WAL buffers are full; the order of the records was not checked.

Between the flush and `ProcArrayRemove`, PostgreSQL 18's `COMMIT PREPARED` has only one wait that SQL controls, that for synchronous replication.
Without it, two verdicts that share a flush become visible in any order. We found no third design that keeps P2.
[Coalescing](coalesced-prepares.md) remains the remedy for a slow disk.

## What would be needed to keep it

1. A wait before visibility that no signal ends, or a `COMMIT PREPARED` that honors `synchronous_commit = off`. Both are changes to PostgreSQL,
   and the second would make the queue unnecessary. Otherwise P2 must exclude canceled and terminated backends.
2. Twice the serial rate on an idle machine, which needs a queue that stays filled across rollbacks and dependencies.
3. The queue in the simulator, and the whole fault campaign. Failover to a synchronous standby of the subscriber cannot be supported.
4. `check` for the server settings and for the privilege to set `log_min_messages`, and `drop` for the queue's sequences.
