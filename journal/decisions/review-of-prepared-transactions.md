# An independent review of prepared transactions and of the checker

The review compared `apply/order`, the handling of lock conflicts, the late PREPARE and the history checker with the promises.

## Defects in the product

| Found by | Defect | Fix |
|---|---|---|
| The first round of a campaign | An entry locked one table exclusively and waited for a second, whose reader waited for the first. The applier withdrew, and the next query repeated the deadlock, so the entry never committed. | The next attempt locks the reader's table first. Leaving it to the server's deadlock detection was rejected: that cancels a user's query, or always the applier if more than a second lies between its two locks. |
| Its author | Release 0.2.0 deleted the Prepare entry of a transaction that a lagging subscriber still held. If DDL rolled that back after the upgrade, the slot was lost. | The relay holds the stream for a copy, unless another relay may have the entry. Refusing the rollback was rejected: the verdict is behind the DDL, so that stop is permanent. |
| Reading | A subscriber that had stopped at a PREPARE deferred it once the verdict arrived, and committed later transactions while it reported the same conflict. | The PREPARE of the last stop is not deferred. |
| Listing the checks of I2 | The relay itself ended a copy's range that blocked DDL on the publisher. While it was paused in a range, that DDL and all writes behind it waited. | The loop runs on the publisher, as one PL/pgSQL statement, also for `verify`. `statement_timeout` was rejected: it also ends a slow range that blocks nobody. |
| `report-stall` | A subscriber that was paused, or behind a silent proxy, stayed `streaming` for more than 10 s (I1). Its kernel acknowledges the queries, and they time out after 30 s. | After 7 s without an answer it is `disconnected`, with that cause. The session continues. |
| The simulation with rewinds, seed 1389 | A PREPARE that ran ahead took the last slot of `max_prepared_transactions`, which a deferred one needed after a crash. The cost was a failed session. | Deferred transactions count as occupying a slot. |

The first test of the deleted entry passed without the fix, because its `ALTER SCHEMA` no longer conflicts. It now requires the copy's reason in the log.

## Cases that passed

Each ran with the transaction in doubt, in a backlog with its verdict, and in a backlog with a stop in between:

- A prepared `ADD COLUMN` or `TRUNCATE`, followed by a renamed enum label and a renamed schema.
- A prepared rename of a schema or a label, beside commits and PREPAREs that use the old name.
- An index that the subscriber builds concurrently, followed by a PREPARE and a renamed schema.
- A prepared `ATTACH PARTITION` beside a prepared UPDATE of the root; a truncated partition, prepared or not, beside one of its sibling.
- A table that leaves and rejoins the publication; five PREPAREs of up to 38 MB, which exceed the buffer.

`repair` and `resync --table` resolve a stop at a deferred PREPARE.

## The checker

A relay that marks every PREPARE as resolved fails a campaign of 10 s with violations of P3 on all three two-phase subscribers. The checker
compares the time of the publisher's verdict with that of the subscriber's commit. It cannot know when the relay received the verdict, so it accepts
a PREPARE that is late only by the relay's lag.

| Before | Now |
|---|---|
| The default of a receipt's `xid` can observe its transaction, so appliers had stopped combining transactions, and no campaign checked a batch. | Three subscribers get the value through a function that is declared immutable. The result counts combined commits, and a test requires some. |
| DDL beside a prepared transaction had no receipts, and was not checked. | One migration may commit after each rollback. |
| A stop at a deferred PREPARE had to be at the PREPARE or at the verdict. | DDL or a restart prepares it in between, so any such position is accepted, with exactly its rows and GIDs. |
| A verdict that a failover had erased counted as never known. | It counts from the time at which the client sent it. |
| No transaction was large enough to be written ahead of its commit. | The feature `open-transactions`. |
| I1 was checked only for `wait` and `streaming`, and I2 not at all. | `verify-and-repair`, `report-stall`, and a local prepared transaction beside each copy. |

## An erased verdict of an adopted transaction

Such a verdict runs before its record. If the applier crashed in between and an asynchronous failover erased the verdict, the subscriber
kept the outcome and its slot was not lost (seed 2846 of the simulation). Announcing it like other verdicts needs the marker that an adopted
transaction lacks. The applier instead stores the verdict's anchor first, ahead of the position, at the cost of one flush.

Two of 30,000 simulations failed after a due verdict was outdated while transactions were withheld for it. In seed 6779 a failover had erased it, and they stayed unprepared during a
stop. In seed 14148 a crash had moved the position back, and the sessions restarted without end. Both now end the withholding.

## Not fixed

The campaign does not measure the publisher's lock waits, because its ranges are too short for a fault to hit one.

With two migrations a second, of which a quarter are prepared, the applier is slower than 59b1c9e. Both ran side by side, once, at about 1,300 commits a
second and a load average of 130. After a pause of 15 s, the lag fell to about a second in 22 s, against 11 s. [Migrations and copies in a backlog](migrations-in-a-backlog.md) has the counts and a partial fix.
