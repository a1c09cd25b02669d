# The critical path with 5,000 transactions in doubt

## Problem

After the changes of [transactions in doubt](transactions-in-doubt.md), analytics applies about 75,000 txn/s on 8 cores and 81,000 on 16, against a target of 120,000 on 16.
Freight has a verdict for every 100 transactions, so that target is a cycle of 830 µs from one verdict to the next. **No design below was kept, and the target is still missed.**

## Method

A preloaded module recorded each statement, wait function, `fdatasync` and LWLock sleep of the subscriber. A script walked backward from the last verdict, and at each wait that had
ended through another backend's commit, PREPARE or verdict, it continued in that backend. The result is the critical path of the whole run. The earlier traces attributed each
interval to the backend that ended it, and so could not show a batch that was late because of an earlier one.

A temporary build changed its variant every 128 or 256 batches. In the second to fourth series, a robust regression of each block's time gave each variant's own effect, with a term for each tenth of the run.
Each series is **one run** for 8 cores and one for 16, of `testbed bench in-doubt` with 3.5 or 4 million commits, on an otherwise idle 32-core AMD EPYC VM with a real disk. The ± are standard errors within that run, and series differ by more.
The host withheld 38 to 114 s of CPU time in the first three series, and 917 s in the fourth. 6a005dbf has the tracer and the variants as a patch, and d0b3bf05 removes it.

## Where the time goes

Mean µs of the critical path for each verdict, at 79dd1888 with the tracer, from the first series:

| The path runs through | 8 cores | 16 cores |
|---|---|---|
| A batch, from the commit of the previous one | 473 | 498 |
| A batch, from the commit of an earlier one | 263 | 286 |
| A batch from its start, because its worker was busy until then | 206 | 220 |
| A batch, from the end of the previous verdict | 33 | 52 |
| The flush worker, or a PREPARE | 326 | 303 |
| **Cycle** | **1,300 ±34** | **1,361 ±98**, median 1,289 |

| The largest items of the same paths | 8 cores | 16 cores |
|---|---|---|
| The docks' `MERGE`, with its start | 275 | 310 |
| From a commit until its waiter runs | 179 | 111 |
| Entering and leaving the executor | 171 | 194 |
| A verdict waits for another flush (`WALWriteLock`) | 112 | 107 |
| The orders' `MERGE`, with its start | 110 | 125 |
| A verdict's own `fdatasync` | 104 | 75 |
| Sleeps on `ProcArrayLock` | 83 | 155 |
| The rest of a verdict | 52 | 51 |

The verdict is on the path in only 26% to 29% of the cycles. In the others, rows hide it.

## The limit

Every verdict must follow its batch's commit and precede the next one. That adds about 170 µs to the verdict: 46 for the `COMMIT`, and about 60 for each of two polling handovers.

| If the rows cost nothing, and every verdict took | µs for the verdict | Cycle | txn/s | 77,000 txn/s is |
|---|---|---|---|---|
| Its 10th percentile | 360 | 530 | 189,000 | 41% |
| Its median | 542 | 712 | 140,000 | 55% |
| Its mean, which includes the waits for the flushes of PREPAREs | 739 | 909 | 110,000 | 70% |

These are calculated from the 8-core run of the first series. The mean was 694 µs on 16 cores, which permits 116,000 txn/s, and 797 to 896 µs in the next two series.

## Designs

The figures are changes of the time, so a negative one is a gain.

| Design | 8 cores | 16 cores | Series |
|---|---|---|---|
| 1. Waits inside the executor, through a `SECURITY DEFINER` function, so that a batch has one call | -2.8% ±1.0 | -1.1% ±1.0 | 2 |
| 2. The portals of the dependent rows are bound before the wait | -0.9% | -1.2% | 2 |
| 3. That, and such a portal follows the docks' update chains before the wait | -0.4% | -0.6% | 2 |
| 4. A batch ends its wait for a verdict at the marker, not the lock; unsafe | -0.7% | -0.2% | 2 |
| 5. No separate guards; unsafe | +1.1% | +1.3% | 2 |
| 6. A batch with dependent rows polls for the previous commit | +4.2% | -0.2% | 2 |
| 7. Each batch starts 54 operations earlier, for the fixed cost of its statements | +0.7%; -0.4% | -2.0%; -1.8% | 2; 4 |
| 8. The scheduler assumes a cycle of 48 operations instead of 18 | -0.2% | -2.2% | 2 |
| 9. A statement for every 2 dependent rows instead of 8 | +5.1%; +3.7% | -4.9%; -6.8% | 2; 4 |
| 10. Statements with up to 5 cold rows report no TIDs | -1.1%; -1.2% | -0.1%; +0.4% | 2; 4 |
| Designs 1, 2, 3, 7 and 10 together | -3.2% ±1.0 | -9.1% ±1.7 | 3 |
| Five workers for PREPAREs instead of two | +4.0% | +21.8% | 2 |
| One worker for PREPAREs | -1.6% ±1.7; +1.6% ±1.8 | -15.0% ±2.9; -7.6% ±2.3 | 3; 4 |
| 11. Each PREPARE waits for a commit, so that its flush follows a verdict's | +3.5% | -8.6% | 3 |
| 12. Two PREPAREs wait for the same commit, so that they share a flush | +2.5%; +4.0% | -21.1%; -8.3% | 3; 4 |
| ... three; four | +7.8%; +12.0% | +3.0%; -2.5% | 4; 3 |
| The groups of 19 that a slow disk uses | +4.9% | -7.6% | 3 |

Designs 1 and 3 did what they were built for. In the first series, the docks' rows fell from 214 to 163 µs of the path. With designs 1 to 6, the branch from the previous commit fell from 473 to 207 µs.
The flush worker's branch grew from 326 to 499 µs, and the one from earlier commits from 263 to 328, so the cycle on 8 cores was 1,336 ±29 µs. On 16 cores it was 1,204 ±35.

The 16-core runs of series 3 and 4 had unusually long waits for `WALWriteLock`: 426 and 274 µs of the path, against 107 in the first series. Designs that flush less gained there, and the cause of those waits was not found.
They cost elsewhere, on 8 cores with nothing in doubt:

| Workload, ±1.7 to ±2.6 | Design 12 | One worker for PREPAREs | Design 7 | Design 9 |
|---|---|---|---|---|
| `catchup-1` | +7.5% | +5.4% | -0.1% | +5.8% |
| `catchup-5` | +1.0% | +21.7% | +2.0% | -0.6% |
| `catchup-30` | +2.7% | +27.1% | +4.6% | +5.4% |
| `ledger_two_phase_33` | -1.8% | +0.3% | +12.5% | -2.8% |
| `tpcc_two_phase_10` | -1.6% | -5.1% | -1.4% | +1.4% |

Designs 9 and 12 gain only with idle cores, and no query returns a subscriber's number of cores. Design 1 gains 1% to 3%, for a function that every role could call with the applier's privileges.

## The slowest 4 s

In six runs of 3.5 million commits on 8 cores, for which the host withheld 7 s of CPU time in all, the slowest 4 s had 77.5% to 86.3% of the mean. The slow intervals were the first seconds and the autovacuum near the end,
and in two runs also one in between, whose cause is unknown. The run with 44%, for which the host had withheld 1,097 s, was not reproduced. The traced runs had 72.5% to 87.3% in the first three series.

`TransactionIdIsInProgress` still had 68% of the samples of a manual `VACUUM`. The rows that prepared transactions update get no hint bits, and each has its own XID. 6cfdf941 reports their TIDs too, and reads them a second later.
In `orders`, that lowered their replaced versions without hint bits from about 235 to at most 2 for each 1,000 XIDs. Three alternating runs:

| | Without | With |
|---|---|---|
| txn/s | 81,024; 70,037; 67,849 | 76,098; 76,661; 79,815 |
| Slowest 4 s, of the mean | 77.5% to 85.5% | 80.0% to 86.3% |
| Autovacuum of `orders`, ms | 1,839 to 1,856 (two runs) | 1,663 to 1,715 |

The ranges of the rate overlap, so b6c7500f reverts it. It was not measured on billing, which autovacuum slows more.

## What stands in the way

1. **The verdicts alone exceed the target's cycle.** Their mean and the handovers take 864 to 909 µs, and the target permits 830. Each PREPARE needs a flush of its own, and waking several PREPAREs together cost
   as much as their shared flush saved on 8 cores. Only a disk with shorter flushes, or [coalescing](coalesced-prepares.md), removes that.
2. **Three branches of rows are nearly as long as the verdict's.** Halving the longest moved its time to the others. A gain needs all of them shortened at once, and no item has a quarter of the path.
3. **Further cores shorten only the wake-ups**, by 68 µs, and the sleeps on `ProcArrayLock` grew by as much.

Designs 1, 3, 9 and 12 together on 16 cores are the best remaining candidate. That combination was not measured.

## Wrong guesses

- The branch from the previous commit was taken for the limit, because it is the longest in the median cycle. It is only 36% of the path.
- The polls were expected to cause the sleeps on `ProcArrayLock`. With a pause in each poll, those took 79 µs against 83.
- Batches that are on the path from their start were blamed on the scheduler's estimate of their cost. Designs 7 and 8 gained at most 2%.
- A test for 6cfdf941 that waited for one hinted version passed once without the change, so another reader can set those bits. It was not committed.
