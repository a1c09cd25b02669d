# The handover between a verdict and the next commit

## Problem

The design of [applier-commit-order.md](applier-commit-order.md) missed every catch-up target with two-phase transactions:
3.61x at 1%, 1.81x at 5% and 1.17x at 30%, and 3.29x and 2.38x with 14 subscribers. The flush was only about half of the time
between two verdicts, and the statement log could not say what the rest was.

## Instruments

**A timeline.** A preloaded library recorded every statement, `pwrite`, `fdatasync`, `epoll_wait` and `sem_wait` of the
subscriber's backends. The time from the end of one verdict to the end of the next was divided by what the second one's backend did.

**Variants inside one run.** The host's speed drifts by 30% within a minute, more than any effect sought here. A temporary
build switched variants every 160 jobs and timed the last 128 of each block. Figures marked ± are such means with their
standard error. Variants that should have been equal still differed by up to 6%, so smaller effects are unproven.

## Profile

| µs for each verdict | 1% | 5% | 30% |
|---|---|---|---|
| The verdict's own write and flush | 574 | 350 | 283 |
| Waiting for the WAL lock, mostly during the flush of PREPAREs | 118 | 87 | 95 |
| The rest of `COMMIT PREPARED`, with waking the successor | 145 | 103 | 77 |
| The successor's wake-up and its check of the marker | 98 | 74 | 54 |
| `COMMIT`, with waking its waiters, and the protocol | 157 | 79 | 32 |
| Batches that were late, and the remainder | 135 | 31 | 22 |
| Whole cycle | 1,227 | 724 | 563 |

An idle flush took 255 µs in that run. Waking a backend on a halted virtual CPU costs the waker 30 to 60 µs, and the woken
backend then runs its check with cold caches, in 25 to 60 µs. `COMMIT PREPARED` returned 11 µs after its flush when
nobody waited, and up to 110 µs after it otherwise.

## Options

| Variant, txn/s | 1% | 5% | 30% |
|---|---|---|---|
| Sleep | 91,300 ±3.9% | 26,800 ±3.1% | 5,540 ±2.3% |
| Poll the marker | 100,600 ±4.1% | 27,800 ±2.0% | 5,860 ±2.6% |
| Poll, and the job lock | 103,800 ±3.2% | 29,900 ±2.6% | 5,950 ±2.6% |
| Poll, and a barrier for 8 PREPAREs | 92,200 ±3.2% | 29,300 ±2.8% | 5,730 ±2.7% |
| *Another run:* sleep | | 27,800 ±1.7% | 5,470 ±2.2% |
| Poll the marker and the commit, job lock | | 34,400 ±2.1% | 6,010 ±1.8% |
| **Poll the lock and read the marker each time; poll the commit; job lock** (4734bb5) | | 33,300 ±1.8% | 6,220 ±1.7% |

**Polling the marker alone** sees the verdict a few microseconds earlier, but before the GID and its slot are free, so a
PREPARE that reuses the GID could fail. Polling the lock is as fast and keeps the old meaning of the wait.

**The job lock** is held until after the verdict. Waiters sleep on it instead of on the commit, so they are woken when the
critical path has already moved to another backend, and the successor starts to poll at the right moment. Its own gain is doubtful:
2 to 8% on a busy host, 2% ±2% on a quiet one, and a loss within the spread in [alternating runs](gains-against-baseline.md). It stays
because most series favoured it.

**Polling needs an idle core.** With everything on two cores it lowered the rate at 5% from 12,200 ±5.2% to 10,100 ±4.9%, and
on four from 23,000 ±2.7% to 21,600 ±2.2%. SQL cannot tell a server's cores, so `busy_wait` follows the applier's machine, from 8 cores.
Eight itself was not measured.

**A barrier** (5da77d5, removed in 3c87301) sends the PREPARE statements of a group together, after all their rows. At 30% it
cut the wait for the WAL lock from about 125 to 74 µs, and changed no rate, with 8 or with 16 connections: the backend that ends a flush
wakes every waiter in turn, however few the flushes are.

**`commit_delay`** of 40, 120 and 250 µs on the PREPAREs, so that a verdict joins their flush, lost 2 to 6% on freight and up to 16% on
`pgbench-two-phase`. It also needs a further privilege.

**Sizes** (9715a39), each against the same base at 1%: a least batch of 192 kB instead of 96 gave +3% and +9%, waves of 3 rows instead of 8
+6%, 16 job connections instead of 12 +5%, and 16 PREPARE connections instead of 8 +6%. Five job connections instead of 12 lost 31%, and halving
those for PREPAREs lost 11% at 30%. Chaining PREPAREs over 24 jobs instead of 8, and starting them 36 jobs ahead instead of 24,
changed nothing; both together, without the job lock, lost 15% for an unknown reason.

## Partial batches

With 100 subscribers on one machine the p99 lag was 1,193 ms, against 174 ms for built-in replication. Each applier sent a small batch
every 4 ms, with as many in progress as it had connections, and overload made them slower but not fewer. Single runs on a busy host:

| Variant | 100 slots: p50, p99, ms | 14 slots |
|---|---|---|
| Every 4 ms, 16 in progress | 1,202; 2,527 | 6.4; 10.8 |
| 2 in progress | 123; 1,001 | 7.2; 15.4 |
| Also an interval of 3 job durations, at most 20 ms | 36; 279 | 9.9; 24.1 |
| ... of 8 job durations | 38; 303 | 18.0; 29.9 |

The choice (afa331a) lies between the second and third: 3 in progress and 2 job durations. It costs lag at peak load: with 14 subscribers at 40,000
txn/s, p99 is 29.9 ms (24.6 to 34.7) against 23.7 ms (18.5 to 26.9) for e16ce61, in alternating runs.

## The targets that are missed

**30% two-phase, 1.36x of 1.5x.** The target allows 353 µs for a verdict, and we take 389. With polling and the barrier, a traced cycle of 537 µs was 327 for the
verdict's own write and flush, 74 behind PREPAREs, 65 in the rest of `COMMIT PREPARED`, 29 in `COMMIT` and the protocol, and 42 in late batches and the check.
So 78% is spent in the two statements that P2 and P3 require, one after the other. Reaching the target means removing most of the PREPAREs'
interference, which grouping, the barrier, more connections and `commit_delay` each failed to do.

**All 14 at once, 3.88x and 2.92x of 4x.** The servers share one disk, which was 75 to 90% busy. Every verdict is flushed on analytics, on billing and on a
warehouse. Processes that only write and `fdatasync`, in the same proportions and with no PREPAREs, took these times for each flush of the slowest, in three runs:

| Bytes | Alone, µs | With the other 13, µs |
|---|---|---|
| 8,192 | 151 to 174 | 231 to 263 |
| 16,384 | 166 to 187 | 269 to 288 |
| 49,152 | 210 to 217 | 293 to 306 |

At 5%, the target allows 459 µs for a verdict. Analytics alone takes 472, and the shared disk adds at least 100, which bounds the ratio at 3.2x; we reach 91% of
that. At 1% the same sum allows 4.7x. A trace at 5% showed the flush at 630 µs instead of 330, so the real servers disturb it more than this model does.
Polling and the new sizes raised the ratios from 3.29x and 2.38x; the barrier added nothing in single runs. With a disk for each subscriber, the ratio at 1% is [5.8x](multi-machine-run.md#catch-up).

**40,000 txn/s with synchronous commit.** The limit is the publisher: with no subscriber running, it committed the backlog of `catchup-1` at 34,783 txn/s. With 128 and 256
connections instead of 64, the rate under replication fell from about 32,000 to 30,180 and 28,623. With asynchronous commit, both the rate and the lag meet the target.

**`pgbench-two-phase`, 1.14x of 2x.** Nearly every PREPARE depends on the batch before it: 1.87 flushes for each verdict. At the 249 µs of an idle flush, they take 466 of the 562 µs that
the target allows, before any of the statements between them. Polling, also for the PREPARE, gave +13% (9,900 ±3.5% to 11,200 ±3.0%). Five or seven lanes instead of three lost 8 to 14%.

## Wrong guesses

- Polling had been rejected on single runs, whose noise exceeded its gain.
- The wait behind PREPAREs was expected to fall with the number of their flushes, and the cycle with it. Only the wait fell.
- The first 200 ms of every run looked like connection setup. They were catalog queries: see [many-tables.md](many-tables.md).
