# The waits between two verdicts

## Problem

After [four designs](verdict-cycle.md), the flush was still less than half of a verdict's cycle, and freight missed its targets at 1%, 5% and 30% two-phase.

## Where the time is

The trace and the alternation every 160 verdicts are those of that entry. Mean µs for each verdict, at f969fc0:

| | 1%, idle 32 cores | 5%, idle 32 cores | 1%, 8 cores | 30%, 8 cores | 1%, 8 cores, 1 ms added |
|---|---|---|---|---|---|
| From the end of a verdict to the start of the next | 267 | 161 | 374 | 88 | 211 |
| `COMMIT PREPARED` before its write; the median is 20 to 55 | 130 | 90 | 206 | 90 | 256 |
| Its write and flush | 241 | 198 | 374 | 206 | 1,605 |
| ... and the rest of it | 20 | 23 | 32 | 24 | 48 |
| Cycle | 659 | 472 | 986 | 409 | 2,120 |

With 1 ms added, the verdict's own statement is 80% of the cycle. The added millisecond costs 1.2 ms, because the sleeping CPU halts.

The first row was then divided by the statement that the next committing backend was running. At 1% on 8 cores, the wait for the previous commit and verdict
had 89 µs, the hot dock rows 58, the wait for a PREPARE 48, the batch's commit 48, the flush worker's wait 38, and the orders 23. No item reaches a tenth of the cycle.
A third of the CPU time was idle, and no function had over 3% of the samples.

## Designs

All are in 3ab203b, and 2995ed6 removes them.

1. **Shorter waits.** PL/pgSQL initializes each expression again in every transaction, so the wait functions got a first branch with two or three expressions.
   The wait for a grouped PREPARE precedes the hot rows, and the check that a transaction is still prepared is omitted, which shows the most that moving it could gain.
2. **Waits inside Bind.** `COMMIT` and `COMMIT PREPARED` accept an unused parameter. If its type is a domain, the `CHECK` constraint can wait, and the statement
   executes directly afterwards. That removes three statements from the flush worker and one from the batch. It fails after a statement outside a transaction block.
3. **Earlier batches.** Each starts 30 operations sooner.
4. **Larger groups.** 40 PREPAREs instead of 19, on 64 connections, also with a `commit_delay` of 300 µs.
5. **No sleeping worker.** Every batch polls for the nine before it.

| Cycle, µs | 1%, 32 cores | 5%, 32 cores | 30%, 8 cores | `hot_rows_two_phase_10` | `ledger_two_phase_33` | `partitions_365_two_phase_10` |
|---|---|---|---|---|---|---|
| f969fc0 | 659 ±16 | 472 ±6 | 409 ±11 | 830 ±17 | 609 ±11 | 734 ±25 |
| 1 | | | 410 ±7 | 866 ±34 | 613 ±12 | 788 ±45 |
| 1 and 2 | | | 418 ±9 | 797 ±36 | 590 ±10 | 712 ±19 |
| 3 | 691 ±15 | 447 ±6 | | | | |
| 1 and 3 | 663 ±9 | 444 ±7 | | | | |
| 1, 2 and 3 | 663 ±17 | 439 ±6 | 406 ±7 | 837 ±32 | 600 ±11 | 837 ±51 |
| 1, 3 and 4 | 682 ±19 | 458 ±6 | | | | |
| ... with the delay | 689 ±17 | 466 ±9 | | | | |

In another series on 32 cores, designs 1 and 5 gave 570 ±17 against 587 ±14 at 1%, and 429 ±6 against 454 ±8 at 5%, for up to ten busy cores. Each variant had the same
blocks of the same backlog in every run there, so the errors are understated. On 8 cores, design 3 lost 5% and 10% at 1%. Eighteen workers that started
70 operations sooner lost 19% at 1% on 32 cores.

**None is kept.** The best gain is 7%, in one column, and each design that has it loses as much in another.

## Wrong guesses

- The statements between the hot rows and the commit took up to 160 µs in single cycles, so design 1 was expected to gain 10%. Batches that are not late absorb most of such a saving.
- PREPAREs were thought to cost their flushes. The delay cut the flushes for each verdict from 1.14 to 1.05, and the wait behind them stayed at 99 µs. It did not fall with
  the size of a group either, so it is a cost of each PREPARE, probably that of waking its backend two or three times.
- One series fell to a fifth of the usual rate, which looked like the applier's memory limit. Design 2 had failed three times, and batches then apply one row at a time.

## All 14 subscribers on one machine

`fanout-1` with 300,000 transactions on the idle 32 cores, at 8beb69f. Medians and ranges of three alternating runs, in txn/s:

| Variant | Rate | CPU in use in the first, second and third second |
|---|---|---|
| Default | 93,769 (93,330 to 96,923) | 82%, 49%, 34% |
| No polling | 83,397 (82,186 to 84,451) | 76%, 35%, 23% |
| 12 connections instead of 32 | 96,685 (95,539 to 101,971) | 76%, 39%, 27% |
| Two threads for each applier | 93,341 (92,849 to 99,208) | 81%, 49%, 34% |

The machine is nearly saturated during the first second, and analytics is probably bound by its cycle afterwards. Fewer connections gained 3%. The default stays,
because smaller groups cost a slow disk more flushes.
