# A scheduler without I/O, and the protocols tried with it

## Problem

The applier's ordering logic was spread over an object of 67 fields, and could be tested only with real servers. Workloads with
TRUNCATE, large transactions, many pending PREPAREs, or PREPAREs on hot rows ran at 0.76 to 1.02 times built-in replication.

## Structure

Package `schedule` takes events and returns runs of typed steps ([protocol](../../docs/commit-protocol.md)). Its simulator found no
violation in 60,000 seeds, and finds each of 12 planted bugs. The rarest, trusting a worker's previous run, first appeared at seed 137.
The simulator knows no speed: it passed a version that gave all of 10,000 waiting PREPAREs to one worker (0.71x; fixed in dc59457).

## Method

A temporary build switched variants every 64 to 128 batches within one run, on 8 cores of an idle VM with `fsync=on`. Figures are
µs for each verdict, with standard errors of 2 to 7%. Whole runs of one variant differed by up to 60% between VMs of one type, so only
the figures in one column compare. A machine whose other cores were overloaded gave nothing usable: everything took three times as long.

## PREPAREs on hot rows

| Variant | `hot_rows_two_phase_10`, three VMs | `ledger_two_phase_33` |
|---|---|---|
| Two workers, with both refinements below (cb0c31d) | 1,109; 896; 772 | 641 |
| Later PREPAREs do not join a chained one to share its flush | 1,069; 949; 788 | 636 |
| A PREPARE before an empty batch does not run on that batch's worker | 1,121; 959; 833 | 624 |
| **Neither refinement** (75302b9) | 1,088; 789; 787 | 609 |
| All batches on one worker | 1,256; 980 | |
| Three workers | 1,125; 937 | |
| No polling | 1,285; 1,096 | |

The ratios to built-in replication were 0.55, 0.85 and 1.37 on those VMs, and 1.26 for the ledger on the third. Both pay two serial flushes for
each verdict, so the result depends on what a handover costs on the machine. Consecutive waits now share a statement, and poll a row instead of the
lock table, where samples showed waits. Neither change was measured by itself.

## Freight

| Variant | 1% | 5% | 30% |
|---|---|---|---|
| Base: groups of at least 8 rows; 8, 3 and 2 workers | 1,129 | 525 | 372 |
| Groups of 2 rows, as before | 1,220 | 534 | |
| 5 workers; 16 workers | 1,320; 1,308 | | |
| One worker for all batches | | | 389 |
| No polling | 1,165 | 592 | 436 |
| No wake lock | 1,419 | | |
| No wake lock, and every wait polls | | 573 | 394 |
| 4 workers for PREPAREs instead of 16 | | 565 | 388 |
| PREPAREs start 16 batches ahead instead of 40 | 1,146 | | |
| Rounds of 20 batches instead of 12 | | 524 | 364 |

No variant beat the base. On 32 cores, single runs gave 7.1x, 3.6x, 1.9x and 1.3x at 0%, 1%, 5% and 30%, and 2.6x with the slow flush, all below their targets.
At 1%, samples of `pg_stat_activity` show the verdict's flush in 23% of the cycle, and 1.2 backends in the updates of `orders` and `dock_capacity`. The rows that
depend on the previous batch probably take longer than the flush that should hide them.

## Tuning by measurement

A cost model needs the times of a row, a flush and a wake-up, which a pipeline's results do not separate. The tuner therefore compares
whole periods. It suits long backlogs: a difference of 10% needs several pairs of periods. Its gain is shown only on a model of costs.

| txn/s in three alternating runs of about 2 s, 32 cores | 1% | 5% |
|---|---|---|
| 199f98b | 102,000; 115,500; 115,200 | 36,300; 37,500; 39,400 |
| Trials with almost no pause | 95,500; 96,200; 108,700 | 37,600; 38,600; 40,900 |
| No trials, at most 8 workers | 103,800; 104,800; 111,600 | 39,700; 41,500; 41,500 |
| No trials, at most 14 workers, groups of 3 rows | 103,100; 104,300; 116,700 | 39,700; 40,200; 40,200 |

Trials now pause for at least ten periods, and the estimate is at most 10 workers.

## Other changes

| Change | Result, in single runs |
|---|---|
| Consecutive verdicts share a record (5a76423) | `verdict_storm` 1.31x |
| TRUNCATE joins a batch (679df70) | `truncate` from 0.76x to 3.55x |
| Transactions of up to 16 MB join a batch, instead of 4 MB | `bulk_statements` from 1.02x to 1.8x and 2.6x |
| No interval between batches that take less than 1 ms | With the relay's change, p50 at 2,000 txn/s is 1.76 ms against 0.94 on tmpfs, and 2.25 against 0.51 on a disk |
| A large row is allocated once, sent without a copy, and collected before the next | 625 MiB of RSS for four rows of 300 MiB |

## Lock waits and false conflicts

`lock_timeout = 1s` removed TRUNCATE from the lock queue before it could cancel autovacuum, and any finite timeout loses to overlapping readers.
The applier now cancels a wait only if no running process can end it, which it can tell after about 40 ms.

A replay without a restart was not built. It would have to cancel every worker, and find out which commits and PREPAREs succeeded, which is the
recovery that a restart performs. It would save only the time to connect, and add a second path that few tests reach.

## Wrong guesses

- One connection was expected to win on chains. Its small statements take longer than built-in replication's direct calls, so they must overlap the flushes.
- Chaining a PREPARE only when few batches were in progress looked lazier and so better. It sent one batch for each result, and doubled the applier's CPU time.
