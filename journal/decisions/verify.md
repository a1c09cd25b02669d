# Comparing a subscriber with its slice under load

## Problem

`verify` must name the rows that differ while the load runs, with no false alarm. A snapshot on the
publisher corresponds to no LSN, and the subscriber is always somewhere else in commit order, so two
plain reads disagree about every row in flight. The hard case is a hot row, which changes between any
two reads.

## Options

| Option | Result |
|---|---|
| Compare two scans | Built; it is stage 1. On freight at 5,000 txn/s with 5% two-phase, a correct subscriber showed 136 differing rows in one run. |
| Recheck those keys after waiting for the subscriber, and report what still differs | Built; it is stage 2. It cleared all of those within three rounds. It cannot clear a hot row: with three rows updated in a loop with a 1 ms pause, one or two correct rows were still unequal after five rounds in 14 of 18 runs. |
| Ignore rows that keep changing | Rejected. A replica trigger or an applier bug that corrupts exactly the busiest row would pass. |
| Lock hot rows with `FOR SHARE` until the subscriber catches up | Not built. It is exact, but stalls the application's busiest rows for the replication lag and needs the UPDATE privilege. |
| Pause the applier at the snapshot's LSN | Not built. The snapshot has no LSN, so it needs the relay's whole copy algorithm, and it stops replication during a scan. |
| Accept a hot row if it equals one of its versions in the change log | Built; it is stage 3. It cleared every one of those, and in 6 of 6 further runs it reported exactly the hot row that a trigger corrupted. |

Stage 2 decides by `xmin`, not by value: a row that flips between two values is equal in two reads of
the publisher although the subscriber correctly holds the other. An absent row has no `xmin`, so a row
that is inserted and deleted repeatedly counts as extra only if the subscriber's `xmin` stays the same.

## Bounded memory

Both servers sort (key, hash) pairs and the client merges them. Candidates go to a temporary file and
are rechecked after the scan, not during it: a recheck waits for the applier, which could be waiting
for the scan's table lock in order to truncate.

| Run, on a shared machine | Time | Peak RSS |
|---|---|---|
| 2 subscriptions, 450,000 to 520,000 rows, equal, under load (three runs) | 4.7, 5.1, 6.9 s | 29 to 34 MiB |
| 283,310 rows, all different, idle | 14.5 s | 100 MiB |

## Limits

A hot row is left undecided, and counted, if one of its logged versions lacks an unchanged TOAST value
or if its table has no key. Under a row filter, stage 3 accepts the absence of a hot row, since it does
not evaluate the filter; the applier reports such a row as a conflict at its next update.

The parser of record literals was fuzzed for ten minutes (3.5 million inputs) with no finding.

## Tables without a key

Each batch of 50,000 candidates needed five sequential scans, so the time grew with rows times differences. With
more than one batch, the five reads now run once, as sorted scans that are spooled to files. Half of the rows were
changed; one run each, on a loaded machine:

| Rows | Batches | Sorted scans |
|---|---|---|
| 100,000 | 4.3 s | 5.3 s |
| 1,000,000 | 184 s | 29.9 s |

## A stopped subscriber

Comparing it with the current publisher would report every pending change, and would miss the usual conflict: a row
that exists before its INSERT, with equal values. The expected state is therefore one snapshot minus the commits in
it that follow the subscriber's position. The log lacks the old values of a keyed row, so only its existence is known.

For a missing row with a pending DELETE, `repair` could insert an invented row, but readers would see it and NOT NULL
constraints refuse it. The applier omits that one message instead, identified by XID and digest.
