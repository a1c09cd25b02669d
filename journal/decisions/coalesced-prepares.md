# Applying resolved prepared transactions as ordinary ones

## Problem

Each verdict costs one serial flush. With 1 ms added to each flush and 5% two-phase transactions, a subscriber applied 11,000 txn/s, against a peak of 40,000.

## Options

| Option | Result |
|---|---|
| The relay omits a PREPARE whose verdict is in its log | Not built. It needs a second reader ahead of the stream. The subscriber must also store which PREPAREs were omitted, or it loses them when the key is turned off or another relay is behind. |
| The applier looks ahead in its buffers | Not built. It misses a verdict that comes minutes later. |
| **The applier defers a PREPARE until its verdict, or until it has read the log** (8728992) | 247,000 txn/s on `slow-flush-5`, in one run on 8 cores and tmpfs |

A deferred PREPARE is stored like one that a copy has rolled back, so the relay retains it and sends it again after a restart. No format changes.

The costs: a transaction in doubt is prepared only when the subscriber has caught up. All deferred transactions are prepared
before an entry that is applied alone, and when they exceed 32 MB, so the subscriber still needs `max_prepared_transactions`.

The key is off by default, because it relaxes P3.

Since [late PREPAREs](late-prepare.md), the relay marks the resolved transactions, and only those are deferred. One that is in doubt is prepared at its position.
