# The rate with 5,000 transactions in doubt

## Problem

With 5,000 transactions prepared on the subscriber, release 0.4.0 (10f5c061) applied freight at about 43,000 txn/s on 8 cores, against a peak of 40,000, and at under 20,000 while autovacuum ran.
The target was twice that rate, no 4 s below 75% of the mean, and 120,000 txn/s on 16 cores.

## Result

`testbed bench in-doubt`, with 6 million commits, on 8 cores of a 32-core AMD EPYC VM with a real disk. In each run, the three contenders took turns on one backlog. The current version is f4ed321f.

| Run | 10f5c061, txn/s | Current | Ratio | Slowest 4 s of 10f5c061 | ... of the current version | Built-in, first minute | CPU time that the host withheld |
|---|---|---|---|---|---|---|---|
| 1 | 32,612 | 75,029 | 2.30 | 15,120 (46%) | 62,189 (83%) | 7,577 | 783 s |
| 2 | 38,242 | 82,355 | 2.15 | 16,206 (42%) | 69,624 (85%) | 8,710 | 83 s |
| 3 | 27,984 | 70,692 | 2.53 | 11,229 (40%) | **31,064 (44%)** | 7,719 | 1,097 s |
| 16 cores, before those | | 80,897 | | | 63,416 (78%) | | 36 s |

The ratio of 2 is met in every run, and run 2 had the least interference. 10f5c061 was slower here than the 43,600 txn/s of the machine on which the target was set, and no run reached twice that figure.
The slowest 4 s missed their target in run 3, in its first 8 s. The host is the likely cause, which was not proven. The target for 16 cores is missed. 09b6133 was not run.
The applier's peak RSS rose from 100 to 118 MiB, and its backends' private memory fell from 284 to 248 MiB. The relay's peak RSS was 205 MiB instead of 126.
That peak is reached while the relay ingests; one that only streams the backlog has 50 to 60 MiB. In a heap profile at the peak, 103 MiB were live. 33 of them were the 16 buffers of [parallel conversion](parallel-conversion.md), which 10f5c061
lacks, and 16 the histories of the zstd encoders, of which it has half as many. The garbage collector lets the heap double, which accounts for the 80 MiB. Both are bounded, so they were left as they are.

## Method

`testbed bench in-doubt` takes minutes to write its backlog. For tuning, the relay's and the subscriber's directories were kept, and restored in tmpfs before each run, with 200 µs added to each flush (290 µs in all).
A preloaded library timed each statement, and a script attributed the time between two commits or verdicts to the statements of the backend that ended the interval.

Unless noted, the figures are from 8 cores of a **busy machine**, where one binary varied between 52,000 and 73,000 txn/s. Ratios marked ± are means with their standard error, from a temporary build that changed its variant
every 0.25 to 0.5 s of one run. "Quiet" figures are from one run of 4 million commits on an otherwise idle 32-core AMD EPYC VM with a real disk, with the tracing library, and before the hint bits of inserted rows.

## Changes

| Change | Why | Its own gain |
|---|---|---|
| **1. The records store the keys of prepared transactions.** | The verdict of a transaction from an earlier session had unknown keys, so every later change and PREPARE waited for it. Every 24th verdict drained the pipeline. | 26,000 to 32,000 txn/s before, 43,000 to 57,000 after, in separate runs |
| **2. A MERGE reports where it has found its rows**, and the applier passes a hot row's TID to its next lookup. | Each backend had kept its own hints in custom settings, which cost a hash, a clock and a `set_config` for each row, and were ten versions old. | The docks' MERGE fell from 39 to 25 µs for each row, beside 5 µs for an INSERT. |
| **3. A connection reads the replaced versions and their successors**, which sets their hint bits. | Autovacuum called `TransactionIdIsInProgress` for each version, which scans 5,000 entries under `ProcArrayLock`. | Quiet: the slowdown by autovacuum lasted 10 s and reached 55% to 60% of the rate; in 10f5c061 it lasted 37 s and reached 32%. It costs 0.3 cores. |
| **4. It also reads the blocks by which a table has grown.** | The function caches one XID, but a block has the rows of two or three batches. | A manual `VACUUM` of all tables after 1.5 million commits took 1.2 s instead of 2.1. Most remaining calls are those for the rows of the prepared transactions. It costs 0.1 cores. |
| **5. A growing table gets its share of inserts as its fillfactor.** | 72% of the updates of orders left their page. | 94% are HOT. The orders' MERGE fell from 4.3 to 3.0 times the cost of an INSERT. The table and its index took 4% more space. |
| **6. PREPAREs run on two to four workers instead of in groups**, if a flush is fast. | A group woke 18 backends, each with cold caches, which needed 1.6 ms of CPU time for each PREPARE and contended with the verdict for two locks. | 1.08 ±0.04 and 1.12 ±0.04; quiet 1.13 ±0.05 |
| **7. A connection deallocates unused statements.** | `leave_executor` copies the text of every prepared statement, and a backend had 120 with 70 kB. | The check fell from 2.1% to 1.8% of the samples, at a higher rate; not timed alone. |

An earlier prototype on 10f5c061 had designs like 2 to 6, and reached 1.7x. Its figures for each were not repeated. It discarded verdicts in one session, so it never met the cause of change 1.

### Keys

A key is now an xxHash without a seed, and a record has up to 256 for each transaction. The locks of a prepared transaction keep its tables' definitions from changing, except by `DROP INDEX CONCURRENTLY`. A key that no longer matches is a missed dependency,
which costs a lock wait or a replay. Asking the relay for the old PREPAREs again was not built, because it would read the change log from the oldest one at each restart. Transactions that 0.4.0 has prepared, and large ones, still have unknown keys.

### TIDs

| Option | Result |
|---|---|
| `RETURNING old.ctid, new.ctid` into an unlogged table, as in the prototype | It needs PostgreSQL 18, or a second form of every statement, and a table that grows while pruning is blocked. Writing and reading that table would lie between two commits. |
| Each writer reads its own TIDs in its next batch | Not built. Its asynchronous commit is often not yet flushed, and the server then sets no hint bit. |
| **A materialized CTE finds the TIDs, and appends them to one custom setting. A statement after the commit returns it.** | Taken. It is the same for PostgreSQL 15 to 18, for all kinds of change, and inside an executor. The applier keeps 131,072 TIDs (1.5 MiB), and queues at most 262,144 for hint bits. |

A reported TID is not exact: it precedes the batches in flight, about 30, so `currtid2` follows up to that many versions. Most rows have one or two. `currtid2` needs no executor, because it plans no query, and so the connection for hint bits uses it too.

To imitate overlapping generations of PREPAREs, a `VACUUM` freed about 13,000 early blocks of the docks during a run, so that new versions went below the old ones. The rate stayed at 62,000 to 75,000 txn/s. No paced run was made.

### Groups

| Workload, with nothing in doubt | Two workers / groups | Four workers / groups |
|---|---|---|
| Freight, 1% two-phase | 1.11 ±0.03 | 1.05 ±0.03 |
| ... with 450 µs added to each flush instead of 200 | 1.01 ±0.03 | 1.01 ±0.04 |
| ... with 1 ms | 0.78 ±0.02 | 0.82 ±0.02 |
| Freight, 5% | 1.14 ±0.03 | 1.14 ±0.03 |
| Freight, 30% | 0.90 ±0.02 | 1.03 ±0.03 |
| `ledger_two_phase_33` | 0.95 ±0.04 | 0.99 ±0.04 |
| `hot_rows_two_phase_10` | 1.12 ±0.02 | 1.07 ±0.04 |
| `tpcc_two_phase_10` | 1.12 ±0.05 | 1.21 ±0.05 |
| `partitions_365_two_phase_10` | 1.22 ±0.08 | 1.07 ±0.06 |

Both designs therefore remain. The monitor times its own flush during a backlog, and small batches or large PREPAREs get further workers.

## What failed

| Variant | Ratio |
|---|---|
| Groups of 4; of 8 | 0.97 ±0.02; 0.98 ±0.03 |
| A PREPARE waits for a commit, so that its flush follows that of a verdict | 0.95 ±0.03 |
| A batch polls for the previous commit instead of sleeping | 0.91 ±0.03, 0.94 ±0.02; quiet 0.91 ±0.07 |
| A further statement writes all rows but those that depend on the previous batch | 1.01 ±0.02; quiet 0.86 ±0.05 |
| ... and polls | 0.97 ±0.02; quiet 0.97 ±0.03 |
| No polling for a verdict; no flush worker | 1.01 ±0.03; 1.00 ±0.04 |
| Plain equality instead of the backward scan for the orders | 1.03 ±0.03; 14.7 µs for each row against 15.0 |
| 7 workers for batches instead of 10; 15 | 1.03 ±0.03; 0.95 ±0.02 |
| Half as many batches in flight, which shortens the update chains; half as many more | 0.93 ±0.02; 1.01 ±0.02 |

These were rejected by reading:

- **Waits inside the executor** would give each batch one call. The monitor could no longer tell a waiting backend from a working one by its query.
- **A guard in place of the check in `enter_executor`** would save 50 µs for each call, but widen the interval in which an altered executor goes unnoticed.
- **A commit as soon as the verdict's marker is visible** would save about 100 µs. The GID and its slot are not yet free then, which later PREPAREs assume.

## What limits the rate, and 16 cores

[The critical path](critical-path.md) has a later measurement, and the results of waits inside the executor and of a commit at the verdict's marker.

The quiet run had 79,000 txn/s on 8 cores and 72,000 on 16, and kept only 5.2 of the 8 cores busy. The limit is the serial chain from one verdict to the next, which has two branches:

| After a batch commits, on the busy machine | Median, µs |
|---|---|
| The flush worker sees the commit, and runs `COMMIT PREPARED`: 290 µs of flush, and 240 µs that include scans of the 5,000 transactions | 560 to 600 |
| Meanwhile the next batch's backend wakes up | 160 |
| ... enters the executor, and starts its MERGE | 220 |
| ... updates about 6 docks that the previous batches have written | 230 |
| ... leaves the executor, and evaluates the guards | 200 |
| ... checks the verdict, and commits | 100 |

The first branch alone permits about 170,000 txn/s, and the second 110,000. The mean cycle is a quarter above its median, because of large batches, PREPAREs that depend on the previous batch, and the unique check
of a hot row that leaves its page, which visits all its versions for over a millisecond. A backend that has slept also needs twice as long for the same call as one that has just run, so further idle cores do not help.

Two unsafe variants give upper bounds. Without any check around the executor the rate was 1.04 ±0.02, and before changes 2 and 7, without any update of the docks, 1.26 ±0.05. **120,000 txn/s is therefore out of reach of both.**

## Wrong guesses

- Autovacuum was expected to be the largest cost. The unknown keys cost more, and only a trace of the waits showed them.
- Inserted rows were expected to need no hint bits, because of the cached XID.
- The first test of the hint bits passed without the connection that sets them: the monitor's check of the table's file had read the block.

## Tests

The simulation switches between groups and single PREPAREs, and its keys survive restarts. The differential test of the planner uses reported TIDs, which its rejected batches leave stale.
Two fault campaigns ran a build with thresholds low enough to use every change: 63 faults on PostgreSQL 18 before change 4, and 14 on a PostgreSQL 15 subscriber after it. Neither had a violation.
The first failed its count of trigger calls, as did an ordinary build, because that check misidentified a copy. A third campaign aborted after 7 faults at a documented stop of `resync --rewind`. By its record, the 40 violations that it then reported follow from that abort; its final tables were not compared. The run with 14 faults omitted the faults that erase commits.
Removing the check of the key or of the table's end from a hinted lookup fails `TestHotRowsAreFoundByTID`.

While the 5,000 were being released for a `LOCK TABLE`, its backend crashed in PostgreSQL 18.6. By reading, the deadlock detector sizes `visitedProcs` for `MaxBackends`, but also visits prepared transactions. [Lock conflicts](lock-conflicts.md#the-servers-deadlock-detector) has the applier's protection.

An independent test ran paced loads with 700 overlapping transactions in doubt, for 220 s on PostgreSQL 15 and 250 s on 18: 342,000 commits on hot rows of a plain and a partitioned table, for a superuser and an ordinary owner.
It had 18 `VACUUM FULL` or `CLUSTER` and 23 `VACUUM` on the subscribers, 20 `TRUNCATE`, 15 kills and pauses, and 7 failovers of a subscriber that its applier survived. No row or GID differed.
`pg_stat_statements` showed thousands of TID reports and passes for hint bits.
