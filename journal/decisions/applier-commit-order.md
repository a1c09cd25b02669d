# Writing on several connections and committing in order

## Problem

One backend writes about 64,000 freight transactions a second, 1.5 times built-in replication. With
two-phase transactions it is slower than built-in (0.8x at 5% and at 30%), because every verdict ends
a batch. P2 forbids committing out of order, so only the writing can be parallel.

Unless noted, the figures are single runs of `testbed bench catchup-N` of 3 to 7 s on an otherwise
idle 32-core VM. Equal settings differ by about 8% between such runs, so they guided the work and
prove nothing smaller. [gains-against-baseline.md](gains-against-baseline.md) has the repeated runs.

## Roofline

`COMMIT PREPARED` flushes before it becomes visible, and the next commit must not become visible
before it. A verdict therefore costs one serial flush: 0.18 to 0.20 ms for a few bytes here. That
gives 513,000, 111,000 and 18,000 txn/s at 1%, 5% and 30% two-phase.

That bound is too generous. The flush also carries the WAL of the batch before it, and a lock has to
pass from one process to the next. The server's statement log and the commit timestamps in the
subscriber's WAL give this serial chain for each verdict:

| Step, µs | 1% | 5% | Source |
|---|---|---|---|
| `COMMIT PREPARED`, mean | 464 | 357 | statement log; 30 to 60 kB are flushed at 1% |
| `COMMIT` of the batch, mean | 67 | 43 | statement log; it also wakes the waiters |
| Wake-up and check in `await_verdict`, and batches that are not ready in time | about 400 | about 200 | the remainder |
| Whole cycle | 950 | 610 | with statement logging on |

With a free handover, the measured statements alone would allow 188,000 and 50,000 txn/s. 11% of the
batches at 1%, and 17% at 5%, reached their last wait after it had already ended. With `fsync=off` the
1% case only rose from 110,000 to 137,000 txn/s, so the flush is not its main limit; `autovacuum=off`
and `shared_buffers=128MB` changed nothing. A profile of the backends is flat: futex 5%, buffer
lookup 5%, page faults 4%. A row costs 7 to 9 µs in a batch of 100, against 4 µs in a warm loop on one
backend.

## Designs

| Design | 1% | 5% | 30% |
|---|---|---|---|
| Built-in | 29,000 to 30,100 | 21,400 to 22,000 | 5,900 to 6,000 |
| A. The client arms each job: 12 + 8 connections | 100,500 to 107,500 | 27,900 to 30,100 | 5,600 to 5,800 |
| A with 24 + 16 connections | 83,600 | 25,300 | 5,300 |
| B. Jobs are sent ahead on lanes and wait only on the server | 96,300 | 35,500 | 8,000 |
| B on one job connection | | 28,200 | 7,700 |
| B with PREPAREs started in groups | 84,800 to 102,300 | 35,300 to 37,500 | 6,900 |
| B with groups, polling for the verdict instead of sleeping | 92,600 | 35,800 to 36,600 | 8,200 |
| B with groups, batches capped at 32 to 100 kB between verdicts | 105,600 to 109,200 | | |

**A** (tag `baseline`, replaced in da7b944) takes a connection for each job. A job may wait for its
predecessor's lock only once that lock is held, so the client awaits an acknowledgment before it sends
the rest of the job. That round trip is off the critical path, but it costs two wake-ups on each side,
and twelve backends in rotation always have cold caches. More connections made it slower. It needed
550 µs of applier CPU for each verdict at 5%.

**B** removes the acknowledgment. `await_commit` accepts only the predecessor's row as proof, and while
the predecessor has not started, it waits for an earlier job or polls. Jobs can then be sent far ahead,
several in one write, and the number of lanes follows the size of the jobs. A failed job no longer
makes its successors fail, so the first error is the real one. It needs 330 µs of applier CPU for each
verdict. B is the default.

The first version of B polled with `pg_sleep` whenever a lane ran ahead of its predecessor's start.
A third of a backend was in that sleep at any time, because every change in the number of lanes leaves
one lane idle and early. Waiting on the nearest running job replaced it.

**Groups of PREPAREs.** A PREPARE's flush delays the verdict that arrives during it: cycles with a
PREPARE took 830 µs against 450 µs. Starting each PREPARE as soon as its dependency passed put one into
17% of the cycles at 5% and 26% at 1%. They now wait until one is needed within 24 jobs, and then all
start. The share of cycles with a PREPARE stayed at 17% and fell to 19%, and their median fell from 830
to 650 µs at 5%: eight connections put at most eight PREPAREs into a flush. Sixteen were no faster.

**Polling** (a684240, removed in 84f2b22) saves a wake-up and costs up to a core for each subscriber.
Only the 30% case may have gained, and its two runs are within the spread of the others. That conclusion was
wrong, and came from the noise: see [applier-handover.md](applier-handover.md).

**Batch size.** The distance between verdicts is exponential, and a batch three times the average is
still being written when its turn comes. The size of a full batch now follows that distance. Without
verdicts, 2 MiB instead of 1 MiB gained 4%, within the noise.

**Run-ahead.** A PREPARE that runs ahead holds back pruning. A window of 48 jobs instead of 128 gave
113,400 against 98,300 txn/s at 1% and nothing at 5%; the window is 64.

**Go runtime.** With 32 threads available, the applier spun after every wake-up. With all 14 appliers
on one machine, `GOMAXPROCS=2 GOGC=400` raised the catch-up rate from 58,000 to 66,300 txn/s and cut
the applier's CPU time by 35%. The defaults are now 3 threads and `GOGC=300` under a soft limit.

## Rejected without building

- **Partitioning by key.** Every connection would hold a part of every transaction, and PostgreSQL
  cannot make two transactions visible at once. Readers would see partial transactions.
- **Preparing an empty transaction** under the GID and merging the rows into a batch. It removes no
  flush, and the rows would not be prepared.
- **Releasing verdicts in order as a synchronous standby**, which would let their flushes overlap. It
  needs `synchronous_standby_names` on the subscriber and would block that server's other commits
  while the applier is down.

## Wrong guesses

- The flush was expected to be the limit at 5%. It is about a third of the cycle; wake-ups and cold
  caches cost more in this VM.
- More connections were expected to help. They did not, in either design.
- Waves of at least 48 rows were expected to save statements. Waves of 6 to 8 were as fast or faster,
  because a postponed row is written on the critical path.

## PREPAREs that cannot run ahead

In `testbed bench pgbench-two-phase`, a tenth of the transactions are prepared and all of them write
one of ten rows. Each PREPARE depends on the batch just before it, so we pay two serial flushes, as
built-in replication does, and two handovers besides. Runs of 3 to 5 s, in txn/s:

| Design | Runs |
|---|---|
| Built-in | 10,000 to 14,100 (seven runs) |
| The applier awaits the dependency, then the PREPARE | 6,000, 6,500 |
| The PREPARE runs on its job's lane, directly before the job | 7,400 to 8,600 (four runs) |
| The same, and the job stays on the previous job's lane | 6,800, 7,900 |
| The PREPARE takes a lane among the jobs; both waits are on the server | 8,900 to 10,600 (five runs) |
| The same with five lanes instead of three | 9,700, 10,000 |
| Three lanes, and the PREPARE's independent rows and marker are written before its wait | 9,400, 10,900, 11,000 |

The last design is the default for a PREPARE whose dependency is within eight jobs. It beat the one
without early rows in each of three alternating pairs, and is still about 0.87 times built-in. The
second design is in the commit "Run a PREPARE with a near dependency directly before its job", and the
next commit replaces it.
