# Unique values that move between rows

## Problem

In seed 913 of the [fault campaign](fault-campaign.md), the subscriber of all rows fell 36 s behind. The same
workload without faults (`testbed faults record --rate 3000 --clients 32 --two-phase-share 0.29
--max-verdict-delay 4s --seed 913`, both servers on one disk with `fsync=on`) was 12 s behind after 30 s.

## Cause

The first suspects were lock timeouts and replays. They were wrong: each run had one replay, caused by a
duplicate key. `pg_stat_statements` showed two causes.

- `COMMIT PREPARED` took 0.7 to 0.85 ms, against a flush of 0.24 ms on the idle disk. At 780 verdicts a second
  that is about 60% of the time, and no applier can avoid it.
- After the one false conflict, every change of `account` waited for all earlier batches and verdicts. So 52% of
  the PREPAREs were chained, each adding a flush between two commits. With the unique index dropped on the
  subscriber, 30% were, for the hot rows, and the lag stayed below 0.6 s.

## Options

1. Wait only for the table's last change. Half of these transactions change it, so that is nearly the head. Not built.
2. Read the old values from the subscriber. The pipeline returns no rows. Not built.
3. Remember the values that the applier has written, for up to 65,536 rows, and track the old and new values as
   keys. A change of an unknown row writes one key for its table, which every acquisition awaits, so a large table
   is ordered by its last change. A prepared transaction leaves both values possible. Chosen.

The order only adds dependencies to a plan that already hides no conflict, so a wrong guess costs a replay. A
second failed batch, as from values that are equal but not identical, selects stream order, which expression,
partial and exclusion indexes get at once. An order lasts until a session starts five minutes after the last
failure. Ordering by value from the start would avoid the first replay, which can include lock timeouts of a
second, but would also order the updates of large tables whose values never move. That was not measured.

Alternating runs of 20 s, each with one replay and no violation:

| Order | Greatest lag, s | Chained PREPAREs | `COMMIT PREPARED`, ms |
|---|---|---|---|
| By stream | 3.9, 5.0, 3.8 | 50%, 52%, 52% | 0.74, 0.73, 0.70 |
| By value | 2.6, 2.0, 0.6 | 41%, 39%, 36% | 0.85, 0.84, 0.75 |

The workload remains near the limit of this disk: about 1.4 serial flushes for each verdict.
