# Batching beside `DEFAULT now()`

## Problem

An unpublished column such as `loaded_at DEFAULT now()` gave every transaction with an INSERT [a subscriber transaction of its
own](subscriber-triggers.md). The workload `subscriber_defaults` was written to measure that, at 0.67x built-in replication.

## Options

1. Cheaper or parallel subscriber transactions. [Both were measured](subscriber-triggers.md), and stay below built-in replication.
2. Let the applier assign each transaction a time while it plans. All rows could be written in parallel, but the time would come from
   another clock, and precede the writing transaction by the length of the queue or of a lock wait. A reader that takes the oldest
   `xact_start` as its watermark would miss rows. Not built.
3. Read the subscriber's clock once the previous batch has committed, and add a microsecond for each transaction. Chosen. These INSERTs
   are serial, and all other rows remain parallel.

The catalog proves that a default sees nothing but the start time if its whole expression is one of a few forms. The INSERT then names the column, so it also
requires that the row of `pg_attrdef` still exists. Otherwise a replaced default would apply only after the next check of the definitions.

Thousands of txn/s on 8 cores, in alternating runs:

| Before | After | Built-in |
|---|---|---|
| 23.2, 22.8, 21.6 | 84.9, 84.9, 86.4 | 39.1, 33.8, 31.0 |

A first build did not read the clock again in a connection's second batch. It was correct, passed its test and reached only 20.6, because two failed
batches disable the offsets. The test now sends several batches to one session.

## Limits

A transaction that is prepared, is large or also fires a trigger evaluates the default itself, so that all its code sees one `now()`. If it starts ahead
of its turn, its time is not in commit order, as before, and can equal that of another transaction.

## An independent review

The defaults of domains, and `'today'::text::date`, were not searched for other readings of the clock, so a `statement_timestamp()` there
could precede the row's `now()`. They now disable the offsets. By reading, no fault was found in merged row versions, in a DELETE and INSERT
of one key, or in a transaction with a trigger next to one with an offset.
