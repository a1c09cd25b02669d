# Preparing a resolved transaction at its verdict

## Problem

A prepared transaction keeps the subscriber from pruning. With 1,000 five-minute PREPAREs in its backlog, analytics caught up at half of
its usual rate ([paced peak](paced-peak.md)), although the change log already had every verdict.

## How the relay knows

| Option | Result |
|---|---|
| A second reader ahead of each stream | Not built. It doubles the reading, and must be 12 million commits ahead. |
| An index from each PREPARE to its verdict | Not built. Six hours have 8.6 million PREPAREs, and the index would need a format or a scan at each start. |
| The oldest unresolved PREPARE, which each heartbeat names | Not built. One forgotten transaction, even outside the slice, would disable the optimization. |
| **The set of PREPAREs that are unresolved at the end of the log** | Taken. The decoder has that set and its checkpoint stores it. Any earlier PREPARE that it lacks is resolved. |

## Who holds the rows

| Option | Result |
|---|---|
| The relay omits the entry and reads it again at the verdict | Not built. The rows would be filtered under a later schema, and the subscriber would not know what it lacks. |
| The applier holds planned changes, as coalescing did | Rejected while writing it: a plan refers to table models that a later entry can discard. |
| **The applier holds the entry's bytes, and returns them to the stream** (770d434) | Taken. Replays, skips and stops then need no special case. Coalescing became one branch of it. |

The entry also returns before any entry that does more than change rows, so no schema change lies between a PREPARE and its application. The relay
does not mark a PREPARE whose verdict is in the same buffer, so the usual two-phase transaction takes its former path. The PREPAREs of adjacent verdicts return together,
so that those verdicts still share a batch.

## Measurements

`testbed bench long-prepares --transactions 8000000 --repeat 3`, on one machine with 8 cores, alternating. This change alone:

| Commit | txn/s |
|---|---|
| 59b1c9e | 31,851, 34,609, 35,277 |
| 87f78be | 56,015, 65,272, 70,595 |

That is 1.89 times the rate.

## What it does not cover

- A PREPARE that is in doubt when the subscriber reaches it stays prepared, even if the subscriber then falls behind its verdict. P3 forbids committing past a
  transaction that was rolled back. That case needs [HOT updates](hot-rows-without-pruning.md).
- A relay that is itself behind has not yet decoded the verdicts. Holding the stream until it has was not built: it would delay the first commits after a
  restart by up to the time for which the relay decodes five minutes of WAL.
- Each replicated DDL statement prepares everything that is deferred.

## Wrong guesses

- The first test expected that only the transaction in doubt is prepared at a stop. A late PREPARE runs ahead like any other, and the next session keeps it.
- The history checker was not adapted at first, so every campaign failed. It now compares the times in both servers' WAL: a commit may pass an absent PREPARE only after that one's verdict.
  A relay that marks every PREPARE as resolved fails it within ten seconds.

## Verdicts outside the slice

A stream carried every verdict, because the relay could not know which PREPAREs a subscriber had. Such a verdict became the anchor, and a failover that erased only it
lost the slot. The request now lists the awaited PREPAREs, and the relay omits all other empty verdicts.
