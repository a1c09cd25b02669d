# The scenarios of scale

## Problem

Three situations must not exhaust memory, files or time: many open transactions or one large one, a
transaction that stays prepared, and a subscriber far behind. `testbed scale` measures each at two
sizes or ages; docs/scale.md has the figures. All runs shared 32 cores with other jobs, at load
averages of 70 to 350, so every time here is noisy.

## Design of the measurements

- Wrong contents and states are errors. Memory and times are figures with limits, which the command
  checks and the Go test ignores.
- 20 GiB of freight WAL is 37 million transactions, and three copies of its rows do not fit the disk.
  The backlog updates a fixed set of rows instead. Later updates would hide a lost transaction, so
  each also inserts a row. The payload compresses to 1/8.5 of its WAL.
- Seeks run after the segments are evicted from the page cache, since a 500 GB backlog is not cached.
  They took 13 to 865 ms with 64 MiB segments and 2 to 14 ms with 512 KiB segments: the cost is the
  block headers of one segment, and does not depend on the size of the log.
- Extrapolating two times to 500 GiB is fragile. One run at 1 and 4 GiB with two restarts each measured
  0.40 and 0.57 s, which extrapolates to 29 s and failed its limit. The default takes the shortest of
  five. A run with as many segments as 500 GiB has (964) is the better evidence: 0.16 s, as with 247.

## A held PREPARE made a subscriber fall behind

In the first run the publisher held 8,600 to 10,000 txn/s, and the subscriber without hot rows stayed
current. The one with `dock_capacity` applied 5,000 txn/s after five minutes, and its lag was 13 s
and growing. Its profile had 70% in `heap_hot_search_buffer` and the functions that it calls. The
prepared transaction stops pruning, the table had a million dead versions, and an index lookup visits
the versions of a key from the oldest. The publisher does the same work on 32 backends, but batches
write hot rows one after the other.

Options:

1. Cache each hot row's `ctid` in the applier. The next batch is sent before the previous one returns,
   so the cached value is stale and the server must follow it with `currtid2`. It also needs results
   from the pipeline and a detector of hot keys. Not built.
2. Scan the index backward and stop at the first visible version. Equal keys are sorted by `ctid`,
   and without pruning new versions mostly go to the end of the table. It needs no state. The planner
   drops `ORDER BY k DESC` when `k = $1`, but keeps it for `k = ANY (ARRAY[$1])`.

Microseconds for each row, in MERGE statements of 40 skewed keys, on PostgreSQL 15 and 18:

| | Forward | Backward |
|---|---|---|
| No old transaction | 10.3 to 12.9 | 11.7 to 13.7 |
| One million dead versions | 378 to 452 | 57 to 91 |

The second was chosen, and is used only while the subscriber's oldest snapshot is 2,000 transactions
old. Lag after five minutes and 2.4 million commits fell from 13 s to 14 ms (p50) and 53 ms (p99).
The backward cost still grows with the versions. The probable cause, not profiled, is the uniqueness
check of each update that is not HOT (40% of them), which a cached `ctid` would pay too. Tables with
many partitions ([many-tables.md](many-tables.md)) and array keys keep the forward scan. The first version recognized arrays by `[]` in the type
name, which the catalog name `_int4` lacks; the regression test caught it.

In the next two runs an applier restart under load took 0.4 and 0.7 s longer at five minutes than at
age 0. A new session scanned forward until its monitor's first check. With the check before the first
batch, one run measured 0.64 s at age 0 and 0.33 s at five minutes. The scenario now also times
restarts without load, which separates recovery from catch-up: 0.089 and 0.094 s.

## The applier reached 251 MiB during catch-up

That is just under its limit of 256, with a live heap of about 73 MiB. Peak RSS in MiB, at backlogs of
2 or 4 GiB:

| Change | Without | With |
|---|---|---|
| `GOMEMLIMIT=192MiB` | not paired | 232 |
| Half of `maxQueuedSize` | 232, 233 | 214, 227 |
| `GOGC=50` | 232, 233 | 223, 182 |
| Keep parameter buffers up to 2 MiB in total | 200, 200 | 108, 117 |

The first three were wrong guesses. An allocation profile showed 69% in the parameter buffers: each was
dropped above 256 KiB, and grown again by `append` for the next 1 MiB batch. Keeping them also cut the
catch-up from 23.5 and 23.4 s to 20.9 and 19.4 s.

## The relay

The relay met its figures without a change. Its peak of 385 MiB with 5,000 open transactions was the
same within 3% for 1 subscriber at 4 GiB and for 14 at 0.5 GiB. The WAL that it pinned reached 230 MiB
in one run of the 10 GiB transaction, and 1,456 MiB in another at twice the load average.
