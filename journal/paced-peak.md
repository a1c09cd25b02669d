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
