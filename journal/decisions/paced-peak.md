# The whole peak, from recorded WAL

## Problem

The peak is 40,000 txn/s with 5,000 open transactions, PREPAREs held for five minutes and 14 subscribers, all at once. It had never
run, because no test publisher commits that.

## Method

`testbed pace record` runs the load while the relays are stopped, and commits a probe row every 400 commits. `testbed pace release` is a proxy
before the publisher that passes the WAL to both relays by one clock, and measures lag from the release. Holding the WAL in the proxy
during the load was rejected, because that recording could be used only once. Copies of the relays' physical slots, of the schema `pgfanout`
and of all data directories let one recording serve four runs. That state was written by 199f98b, so each run also upgraded it.

The recording has 23.8 million transactions, 1% of them prepared, and 13 GB of WAL. 1,000 PREPAREs are each passed by 12 million commits, and
then 1,000 more. An 8-core publisher wrote it at 17,000 txn/s, with `workloads/freight/unpruned.sql`. The proxy can also pace built-in
subscriptions; that was not run.

## Runs

Each subscriber had its own machine with 8 cores, 2 GB of shared buffers and the default checkpoint interval. The round trip was at least 2 ms.

| Commit | Rate | Analytics | Others |
|---|---|---|---|
| 3da1d46 | 40,000 | Fell to 2,700 txn/s in about the eighth minute, and did not recover | The largest warehouse also fell behind. No percentiles |
| 80fa18a, with [TID hints](hot-rows-without-pruning.md) | 40,000 | Lag grew from the fourth minute to 78 s, of which about 12 s were stops by a debugger | p99: billing 1,350 ms, the warehouses 22 to 88 ms |
| 15a93c5 | 40,000 | Lag grew from the third minute to 36 s, and ended at 20 s | p99: billing 202 ms, the warehouses 26 to 88 ms. All 14 equalled their slices |
| 9363fdb | 80,000 | Fell behind, at 13,500 and 51,000 txn/s in two samples; the run was abandoned at four fifths of the recording | Billing and the largest warehouse had finished a minute after the release |

The targets were p99 <= 50 ms and p99.9 <= 250 ms, and a bounded lag at 80,000 txn/s. **Nine warehouses meet the first two. Three warehouses, billing and
analytics miss them, and analytics misses the third.**

## Why analytics falls behind

Each verdict ends a batch, so the hottest dock rows get up to 400 versions a second, and none can be pruned. 39% of the updates of that table were not HOT.
Each of those inserts into the primary key, whose unique check visits all of that key's index entries. In 7 of 15 stack samples of running backends that insert
was on the stack. The cost grows with the age of the oldest PREPARE, and updates of one row cannot run in parallel: a third of the CPU time stayed idle.

The first guess was that the hints had slowed the first five minutes. `hot-rows --transactions 5000000` on 12 machines, one run each, refuted it:

| Variant | txn/s |
|---|---|
| Hints | 52,200, 55,600, 67,800, 68,000 |
| No hints | 56,100, 57,100, 57,700, 64,400, 71,500 |
| Hints, and up to 16 estimated workers instead of 10 | 51,700, 62,600, 72,000 |

Fewer versions need batches that span verdicts, which `coalesce_resolved_prepares` and `two_phase = false` allow. Neither was run at this peak.

The tail of the others is only partly explained. Several warehouses share a p99.9 of about 130 ms, which points to one stall before the
subscribers. Checkpoints spent at most 0.2 s on billing, and 1 s on analytics, outside their write and sync phases, which is where the state files of PREPAREs are written.

## Faults at a live load

A recording cannot serve the history checker, whose clients need a live publisher. This run (15a93c5) offered 40,000 txn/s for 400 s, with asynchronous commit and
no long transactions. The 8-core publisher committed 33,400 a second beside the checker's 250 transactions and 1.5 migrations. The checker found no violation
in 1,241,802 snapshots, and all 14 subscribers equalled their slices. Without a fault the p99 of the slowest subscriber was 0.25 to 0.5 s.

| Fault | Highest p99 of a 10 s interval, s |
|---|---|
| Power loss of a relay, three times | 0.99, 1.09, 0.87 |
| A relay paused for 8 s | 1.30 |
| A relay partitioned from everything for 12 s | 2.16 |
| ... from the publisher, one way | 0.86 |
| Three warehouses partitioned from both relays for 12 s | 12.7; it was up to 18 in release 0.1.0 |
| A warehouse paused for 10 s | 10.0 |
| Power loss for 5 s: two warehouses, billing | 11.7, 18.4, 33.0 |
| Analytics killed for 120 s; its disk kept unsynced writes | 137, falling steadily to 9 when the load ended 165 s after its restart |

The relay rows leave out subscribers that were catching up. The target for a relay's loss was 1 s; three of the six faults miss it.

## Release 0.3.0

A new recording has 3 million commits with 5,000 prepared transactions, and then 24.2 million as above. 59b1c9e wrote its state, so each run is also an upgrade.
The publisher fell to 5,000 txn/s until `unpruned.sql` followed the update chain of hot rows, and then wrote 24,000.

| Commit | Rate | Analytics, on four machines | Others |
|---|---|---|---|
| 898eb38 | 40,000 | p99 12 and 14 s; 0.3 and 0.4 s with a [low fillfactor](hot-rows-without-pruning.md#a-low-fillfactor) | Billing fell 40 s behind while its host took a third of its CPU time |
| fdde342 | 40,000 | p99 184 to 1,569 ms | Not run |
| c516fa9, with preallocated WAL | 40,000 | p99 104, 181, 663 and 1,264 ms | 12 of 13 meet both targets; the largest warehouse has 121 and 288 ms. Four subscribers were compared, and equal their slices |
| 59b1c9e | 80,000 | 46,900 and 53,400 txn/s in the first five minutes; the other two stopped in the part with 5,000 prepared transactions | Not run |
| 44c1e2a | 80,000 | 58,500, 61,000, 61,300 and 64,300 txn/s in the same time | Not run |

**Analytics now follows the peak, but misses both lag targets and 80,000 txn/s.** A further run at c516fa9 was abandoned when a machine was lost.

The stall of 20 s that all subscribers once shared did not recur, so its cause is unknown. Two other stalls were found, the first by sampling wait events whenever no probe row had arrived for 50 ms:

- `WalInitWrite`, for 70 to 110 ms about once a second, while a new subscriber creates its WAL segments. The first guess, the compaction of position rows, was wrong.
- A pause of 1.3 to 1.6 s that coincides with the end of each checkpoint on analytics. Its wait events were not sampled.

The hosts took up to 35% of a machine's CPU time for seconds, also of the relays'.

### The loss of a relay

The keepalive interval fell from 250 to 100 ms, and the first reconnection has no delay. With 5,000 prepared transactions, one run had a pause, a partition and a power loss. The warehouses' highest
lag was 0.4 to 0.6 s, and that of billing and analytics 2.7 to 4.2 s, so **the target of 1 s is missed**. These were already 0.4 to 0.8 s behind before the first fault, and the rest of their delay was not traced.
The gain of the two changes by themselves was below the differences between machines. A second stream that is kept open, and a switch within the session, were not built.

## A third recording

It has 4.2 million commits with 5,000 prepared transactions, during which each relay is paused for 5 s and later killed, and then 24.8 million as above. One run was lost to a wrong
setting of the publisher, and the lag of another to a lost machine. Analytics ran on four machines, always listed in the same order.

| Commit | Settings of analytics | p50, ms | p99 | p99.9 |
|---|---|---|---|---|
| faa1c2e | The machines' own. The first has no autovacuum, and the fourth no checkpoint and too little preallocated WAL | 23, 22, 26, 22 | 364, 144, 319, 1,097 | 1,140, 971, 1,746, 1,182 |
| f6c0018 | `vm.dirty_background_bytes` of 64 MiB, except on the fourth. The second has a slower autovacuum, and the third none | 19, 20, 23, 22 | 55, 51, 54, 369 | 103, 82, 78, 1,657 |
| a421c7c | 64 MiB on all. The second has a slower autovacuum | 21, 26, 44, 31 | **44**, 112, 2,304, 7,663 | **63**, 176, 5,053, 8,245 |

In the last run all 17 subscribers equalled their slices, and billing and the warehouses met both targets. **Analytics met them on one machine of four.** Its host took no CPU time, that of the second
up to 5% of a minute, and those of the others up to 11%. The third was also still 5 s behind when the ten minutes began.

### The pause at the end of a checkpoint

The first guess was `CheckPointTwoPhase`, which syncs a file for each old PREPARE while it holds `TwoPhaseStateLock`. A forced checkpoint seemed to confirm it: on three machines `COMMIT PREPARED` waited for that
lock while the checkpointer was in `TwophaseFileSync`, for 0.5 to 0.6 s. No applier can avoid that, because P2 lets no commit pass a verdict. But in the ordinary runs no PREPARE outlived a whole checkpoint, and the pause remained.

It is the sync phase. These machines keep dirty pages for 600 s, so that phase wrote 2.3 GB at once, and took 1.6 to 2.2 s. With early writeback it takes 0.02 to 0.2 s, and the pause is gone.

### The lag while current

A PREPARE joined a group only once eight had queued. A temporary build changed its variant every second; the columns are three machines, with p50, p90 and the maximum in ms.

| Variant | First | Second | Third |
|---|---|---|---|
| Unchanged | 30, 56, 124 | 45, 77, 211 | 23, 31, 53 |
| Each PREPARE on another worker | 27, 47, 97 | 43, 117, 197 | 21, 28, 48 |
| Polling from a queue of three batches | 29, 52, 84 | 45, 110, 153 | 22, 30, 51 |
| Groups from two PREPAREs | 25, 49, 115 | 41, 76, 140 | 21, 29, 48 |
| The last two together | 26, 43, 87 | 34, 58, 82 | 21, 29, 43 |

### 5,000 prepared transactions

With [the stream replaced within the session](relay-failover.md#replacing-a-stream-within-the-session), the highest lag of billing and the warehouses during the four faults was 0.35 to 0.42 s at a421c7c, and that of analytics 0.72, 0.39,
2.86 and 0.36 s. Partitions and power loss were not repeated.

**Analytics has no reserve with that many, even without a fault:** after the last one its lag rose to 1.6, 4.5, 15.8 and 3.6 s. Every snapshot and PREPARE scans the prepared transactions, and so does autovacuum, under `ProcArrayLock`, for
versions without hint bits. In two earlier runs billing fell 1.5 to 2.4 s behind once a minute, and in the one that logged autovacuum, the first of these coincided with a vacuum. One machine had 2.6 s during the faults with autovacuum and 0.45 s without.
The applier does not disable it, because with overlapping PREPAREs it would never run.

### 80,000 txn/s

Released at 80,000 txn/s for five minutes, analytics applied 76,500, 54,500, 58,800 and 58,900 txn/s, so it fell behind on all four machines. Billing followed with a p99 of 1.5 s, and the warehouses with at most 35 ms.
**The target is missed** at a421c7c. One faster machine had followed that rate with an earlier build, and was then lost. [Five designs for hot rows](hot-rows-without-pruning.md#what-the-docks-still-cost) were measured; no run compared
this commit with an earlier one on the same machine.
