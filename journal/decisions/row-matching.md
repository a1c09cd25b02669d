# Which row a change finds, and what a batch can hide

## Problem

Ordinary schemas made a subscriber differ while it reported `streaming`: a DELETE removed another partition's row, a
`real` became another number, and three conflicts disappeared when their transactions shared a batch. The planner's
model test had missed them, because its model knew only the constraints that the planner knew.

## Tests that need no model

`TestBatchEqualsRowByRow` uses the server as the oracle. Each generated transaction is applied row by row to one table.
If that fails, a batch with the accepted transactions, the failed one and its inverse must fail on a second table;
otherwise the batch must succeed with the publisher's rows. A new kind of table costs one line of DDL. With each fix
reverted in turn, it failed for case-insensitive keys, deferred triggers, per-partition keys, `STORAGE PLAIN`, index
expressions and partition bounds. The last three were found by reading. It also showed that PostgreSQL 18 fails a
one-row `MERGE` into a partition with another column order (SQLSTATE 42804).

`TestAcceptedConversionsMatchServer` writes each type into every type that the applier accepts for it. Besides the
known fault it found five: the text of the `real` 0.0001, and that of `money`, `inet`, `interval` and `tsquery`.

## Keys that are equal but not identical

1. Keep all changes of such a table in stream order. `numeric` and `citext` keys would lose merging. Not built.
2. Make the planner's hash at least as coarse as the subscriber's equality: drop the scale, the padding or the case,
   and omit a column whose equality is unknown. A collision only adds a dependency. Chosen. A key that consists only of
   such columns, as with a nondeterministic collation, gets one statement for each row.

## Deferred triggers

A commit after each transaction is exact, but gives up batches. `SET CONSTRAINTS ALL IMMEDIATE` fires the pending
events, and no command restores the initial modes. `ALL DEFERRED` does if every deferrable trigger that fires on
replicated rows is initially deferred, which is the usual case. Otherwise the batch ends.

## Tables without a unique index

- A key must match exactly one row. The bound of the publisher's partition narrows the search where the relay can prove
  it. Changes are not merged by such a key, because only the statement shows that the match is unique.
- Among identical rows, the first unlocked one was taken. A prepared transaction could so lock a committed row where
  the publisher's had changed its own. Preferring its own rows locks at most as many committed rows as on the publisher.
- Values are compared by their operator and, unless equality implies identity, by text. Binary images
  (`record_image_eq`) were rejected: equal arrays and composite values can be stored differently, for example in rows
  that the applier did not write. The cast before the text comparison no longer truncates.

## Floats

Go prints the shortest decimal that parses to the value, including one exactly halfway to its neighbor, which
round-to-even resolves. The server excludes those. The difference is invisible until a wider type reads the text.
