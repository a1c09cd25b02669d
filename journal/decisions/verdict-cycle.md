# The cycle of a verdict

## Problem

At 59b1c9e a verdict's cycle was 757 µs at 1% two-phase and 434 µs at 5%, although an idle flush takes about 170 µs. Workloads whose
PREPAREs depend on each other were slower than built-in replication.

## Method

A preloaded library recorded each statement, WAL write and `fdatasync` of the subscriber. A temporary build changed its variant every 160
verdicts of one run, and the first 24 of each block were discarded. Equal variants then differed by 2%. Figures marked ± are such means
with their standard error, in µs for each verdict; only those of one column or one sentence compare. The 8-core VMs lost up to 1.4 cores to
their hosts, and the 32-core VM ran other tests. The "idle" VM had 32 cores, and ran whole commits alternately, without the trace.

## Where the time was

| 59b1c9e, mean µs | 1%, 32 cores | 5%, 8 cores | 1%, 8 cores, 1 ms added |
|---|---|---|---|
| The verdict's own write and flush | 369 | 535 | 1,969 |
| `COMMIT PREPARED` before that, with the wait behind PREPAREs | 134 | 224 | 499 |
| ... and after it | 40 | 46 | 79 |
| The batch's `COMMIT` | 61 | 78 | 113 |
| The handover, and batches that were late | 217 | 116 | 145 |
| Cycle | 822 | 1,000 | 2,805 |
| Flushes for each verdict | 1.23 | 1.18 | 1.17 |

**The idle flush is the wrong roofline.** A real one carries 46 to 60 kB at 1%, and its duration depends on its caller. With the same bytes,
built-in replication's one process flushed in 204 µs and our rotating backends in 345. These VMs halt an idle CPU at once, so each wake-up costs the waker
tens of microseconds, and the trace has woken backends that started 1 to 3 ms late.

The roofline of a run is the time in `COMMIT PREPARED` without PREPAREs: the own write and flush, and the medians of the two rows after it. That is 56%, 65%
and 76% of the three cycles above. With the design below it is 41% at 1%, 49% at 5% and 57% at 30% on 8 cores, and at least 78% with 1 ms added. On a fast disk the share fell
because the flush became shorter by more than the cycle did. At 1% the rows also need about 3 ms of CPU time for each verdict.

## Designs

**1. A worker by deadline.** A batch gets the last worker that becomes free early enough for its rows, instead of the next in rotation. By itself it gained
nothing: 1,665 ±84 against 1,609 ±73 at 1%, and 981 ±41 against 975 ±22 at 5%. It stays because it replaces the estimate of workers and the
[tuner](applier-scheduler.md#tuning-by-measurement), and keeps small batches on one backend.

**2. A flush worker** runs all verdicts of a backlog, and polls for each commit. The batches' wake lock is then unnecessary.

| Cycle, and its flush | 1%, 32 cores | 5%, 32 cores | 1%, 8 cores | 5%, 8 cores |
|---|---|---|---|---|
| The verdict follows its batch on the same worker | 1,764 ±93; 775 | 732 ±41; 333 | 1,740 ±120; 822 | 1,087 ±61; 602 |
| Flush worker | 1,504 ±107; 426 | 626 ±29; 233 | 1,519 ±44; 657 | 896 ±55; 441 |

About half of what the flush and the `COMMIT` gain is lost again, to the second handover and to rows that the longer flush had hidden.

**3. Groups on the server.** PREPAREs are sent with their batches, write their rows early, and wait for a lock that their leader releases during a verdict's flush.
The applier awaits no PREPARE. Flushes for each verdict fell from 1.23 to 1.17 at 1%, from 1.18 to 1.13 at 5%, and from 1.14 or 1.17 to 1.10 with 1 ms added. One flush
for each group was expected; on a fast disk there are 2.4, because waking 18 backends takes longer than a flush. Groups of 19 instead of 14 (8162550) gave
861 ±18 against 891 ±16 at 1%, and 724 ±18 against 767 ±17 at 5%.

**4. Other PREPAREs run on the flush worker.** A chained stream then has two backends, and neither sleeps except in a flush.

| `hot_rows_two_phase_10` | 8 cores | 32 cores | `ledger_two_phase_33`, 8 cores | 32 cores |
|---|---|---|---|---|
| Each on another worker; groups from 2 | 1,446 ±75 | 2,366 ±304 | 1,156 ±99 | 1,872 ±318 |
| On the flush worker; groups from 6 | 1,151 ±68 | 1,514 ±192 | 1,108 ±125 | 1,312 ±92 |
| ... groups from 10, and one worker for batches | 1,077 ±111 | 1,035 ±56 | 1,248 ±86 | 1,081 ±86 |
| ... no groups | 964 ±60 | 1,125 ±119 | 1,438 ±105 | 1,286 ±114 |

Groups from 8, 5 and 3 gave 671, 689 and 735 (±25) on the ledger. Designs 1 to 4 are d216405; its parent has the earlier protocol. One pipelined connection
(`max_connections = 2`) applied the ledger at 2,830 to 2,973 txn/s, against 3,199 to 3,361 by default.

## Rows

Three alternating runs of `catchup-0` on 8 cores, in txn/s:

| Change | Without | With |
|---|---|---|
| A large statement's rows in key order (46f2039) | 229,801 to 263,548 | 275,432 to 282,197 |
| Batches of 3 MiB instead of 1 (92dc53e); 6 MiB added nothing | 236,138 to 254,025 | 274,040 to 292,010 |
| Six workers instead of ten; the default is seven | 275,432 to 282,197 | 302,034 to 311,458 |

The planner's two maps took 45% of the goroutine that reads the stream, and are now one table with linear probing (8344d42). Its own gain was not measured.

## What failed

| Variant | With | Without |
|---|---|---|
| A follower writes its dependent rows after its group's release, which saves wake-ups (df2a0fd, removed in 1ee8db5); ledger | 510 ±10 | 517 ±13 |
| `commit_delay` of 50 µs for PREPAREs; 5%. Flushes fell from 1.17 to 1.09. | 509 ±14 | 504 ±17 |
| ... with 1 ms added. The wait behind PREPAREs stayed the same, and it needs a privilege. | 1,993 ±27 | 2,094 ±33 |
| Followers start their rows 200 µs apart; 1% | 885 ±19 | 850 ±16 |
| A batch polls for the previous commit too; 5% | 967 ±38 | 958 ±33 |
| Five workers that always poll; 1% | 1,402 ±72 | 1,371 ±18 |
| The flush worker polls for 150 µs instead of 3 ms; 5% | 904 ±26 | 834 ±20 |
| Batches of at most 96 kB between verdicts; 1% | 1,136 ±32 | 1,052 ±31 |
| COPY from 24 rows; 1% | 1,084 ±41 | 1,052 ±31 |

Moving a hot row's write into an earlier transaction was not built: every commit must expose a prefix, so a reader could tell. The WAL writer is no competitor:
with a flush for each verdict, too little WAL accumulates to wake it.

## Polling

The tuner could turn polling off. At 5%, in medians of three alternating runs, polling changed the rate by -18% on 2 cores, -7% on 4 and +24% on 8. It is now off by
default for a subscriber that shares fewer than 6 cores with its applier. With all 14 subscribers on 8 cores it still costs 8% (two runs).

## Lag

Batches were delayed by twice their duration once that exceeded 1 ms. On a slow machine the delay made them larger, which sustained it. The threshold is now
4 ms (e631e1a). The meter also slept for at least 1 ms between polls, so it reported about 0.4 ms or at least 1.6 (24f7b3d). With the corrected meter, single runs at 2,000 txn/s on
8 cores gave a p50 of 3.41 ms for 59b1c9e, 1.48 ms now and 0.58 ms for built-in replication. The target of 0.5 ms above it is missed there.

## Result

Medians and ranges of three alternating runs, in txn/s, with the applier's other changes since 59b1c9e.

| Idle VM, `--scale 0.2` | 59b1c9e | Now | Ratio |
|---|---|---|---|
| `catchup-0` | 266,985 (242,659 to 269,529) | 310,738 (283,619 to 333,817) | 1.16 |
| `catchup-1` | 125,045 (109,104 to 129,081) | 151,175 (134,525 to 151,446) | 1.21 |
| `catchup-5` | 43,385 (40,970 to 46,180) | 41,714 (38,021 to 42,467) | 0.96, and lower in each pair |
| `catchup-30` | 8,526 (8,116 to 9,093) | 8,826 (8,776 to 8,961) | 1.04 |
| `fanout-1`, `--scale 0.25`, before the last settings | 77,200 (61,163 to 80,490) | 86,225 (76,257 to 89,592) | 1.12 |

| 8 cores, `--scale` 0.15 to 0.4 | 59b1c9e | Now | Built-in | Now / built-in | Target |
|---|---|---|---|---|---|
| `catchup-0` | 214,927 (179,218 to 222,699) | 301,496 (285,338 to 321,317) | 36,784 | 8.2 | 10 |
| `catchup-1` | 103,944 (85,510 to 116,322) | 112,659 (94,834 to 113,389) | 30,137 | 3.7 | 6 |
| `catchup-5` | 38,022 (32,230 to 44,363) | 39,759 (39,279 to 55,289) | 25,684 | 1.5 | 2.8 |
| `catchup-30` | 4,274 (3,584 to 5,137) | 4,546 (4,150 to 4,601) | 3,719 | 1.2 | 1.6 |
| `slow-flush-1` | 42,054 (34,564 to 42,897) | 42,177 (35,653 to 45,522) | 14,515 | 2.9 | 4.2 |
| `ledger_two_phase_33` | 2,742 (2,520 to 3,254) | 3,064 (2,653 to 3,106) | 3,246 (3,205 to 4,462) | 0.69 to 0.96 | 1 |
| `hot_rows_two_phase_10` | 7,148 (6,964 to 7,895) | 10,055 (9,088 to 10,463) | 9,881 | 0.84 to 1.06 | 1 |
| `stock_two_phase_20` | 5,740 (5,162 to 6,066) | 5,922 (5,722 to 6,290) | 6,334 | 0.93 to 0.99 | 1 |
| `wide_300_two_phase_10` | 7,390 (7,259 to 8,590) | 8,591 (7,952 to 9,848) | 6,420 | 1.24 to 1.66 | 1 |
| `partitions_365_two_phase_10` | 8,797 (7,780 to 10,893) | 8,368 (7,808 to 9,630) | 9,897 | 0.85 to 1.02 | 1 |
| `verdict_storm` | 1,795 (1,638 to 1,961) | 2,080 (1,852 to 2,097) | 1,788 | 1.12 to 1.20 | 1 |
| `unique_expression_two_phase_10` | 10,752 (10,163 to 11,273) | 9,505 (9,071 to 9,594) | 11,193 | 0.78 to 0.92 | 1 |

The last workload lost 12%, and was not traced.
Every target of freight is still missed. What remains at 1% on 8 cores is 400 µs of handovers and late batches, and about 2 ms for each group of PREPAREs.

## Wrong guesses

- Late batches were blamed on the rotation of workers. Their delay is spread over every statement and wait, and no setting of the assignment moved it by more than a fifth.
- Stalls of 1 ms looked like the kernel's scheduler. Some were `pg_sleep` in the wait functions, reached by counting attempts while the awaited transaction had yet to start.
- The settings were first chosen on the 8-core VMs, and lost 11% at 5% on the idle one. Batches now start earlier.
