# The scenarios of scale

## Problem

Three situations must not exhaust memory, files or time: many open transactions or one large one, a
transaction that stays prepared, and a subscriber far behind. `testbed scale` measures each at two
sizes or ages; the [figures](#figures-of-release-010) are below. All runs shared 32 cores with other jobs, at load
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

## Figures of release 0.1.0

**Conditions.** One virtual machine with 32 AMD EPYC cores, 125 GiB of memory and one virtual disk ran everything, with
PostgreSQL 18. Other jobs held its load average between 160 and 350, and the scenarios ran under `nice -n 5`. Each table is
one run. **Times and lags are noisy and vary by 2x between runs**; sizes and counts vary little.

### Open transactions and one large transaction

In `open`, 5,000 transactions take turns to insert 520-byte rows, 32 turns each. They end in random order, and one in ten rolls
back. In `large`, one transaction inserts all rows.

| | `open`, 1 GiB | `open`, 4 GiB | `large`, 2.5 GiB | `large`, 10 GiB | Limit |
|---|---|---|---|---|---|
| Relay peak RSS, MiB | 354 | 383 | 236 | 259 | 512 |
| Applier peak RSS, MiB | 87 | 100 | 66 | 77 | 256 |
| Relay files other than log segments | 7 | 7 | 7 | 7 | 16 |
| Relay file descriptors | 19 | 21 | 20 | 20 | 64 |
| Spill files, GiB | 1.2 | 4.2 | 2.6 | 10.3 | |
| First commit to last row visible, s (noisy) | 8.4 | 35.6 | 26.6 | 128 | |
| ... for each byte, relative to the smaller size | | 1.06 | | 1.20 | 2 |
| Relay CPU time, s | 16.7 | 51.3 | 23.2 | 98.1 | |
| Applier CPU time, s | 6.0 | 18.4 | 9.7 | 36.4 | |
| Lag of other commits during the writes, p50, ms (noisy) | 5 | 8 | 8 | 11 | |

A linear cost gives a relative time of 1, and a quadratic one 4. With 14 subscribers and 0.5 GiB in 5,000 transactions, the
relay's peak was 374 MiB.

The relay needs disk space for the uncompressed rows of all open transactions. Subscribers apply in commit order, so
transactions that commit after a large one wait until it is applied.

### A transaction prepared for five minutes

Two transactions stay prepared on the publisher and on two subscribers, while the freight workload is offered at 10,000
transactions a second with 1% two-phase. The relay, an applier, its subscriber and the publisher are killed with SIGKILL when
the two are new, and again when they are five minutes old. After each kind of restart both are still prepared under their
GIDs, and their rows are invisible. Then one commits and the other rolls back.

| Times are noisy | Age 0 | Age 5 min | Limit |
|---|---|---|---|
| Relay restart, s | 0.17 to 0.30 | 0.17 to 0.21 | 3 |
| Applier restart, s | 0.09 to 0.25 | 0.09 to 0.15 | 3 |
| Relay restart under load, s | 0.58 to 1.57 | 0.55 to 0.97 | 3 |
| Applier restart under load, s | 0.64 to 0.84 | 0.33 to 1.04 | 3 |
| Resumption after the subscriber's crash recovery, under load, s | 0.97 | 0.68 | 3 |
| Resumption after the publisher's crash recovery, s | 0.45 | 0.55 | 3 |
| Lag of other commits, p50, ms | 19 | 32 | increase of 20 |
| Lag of other commits, p99, ms | 187 | 141 | |
| Rate that the publisher committed, txn/s | 6,700 | 5,600 | |

| Whole run | | Limit |
|---|---|---|
| Commits that passed the two transactions | 2,190,604 | |
| WAL written since the PREPAREs, MiB | 1,356 | |
| WAL pinned on the publisher, peak, MiB | 32 | 1,024 |
| Relay and applier peak RSS, MiB | 143 and 50 | 512 and 256 |

A restart lasts from the start of the process until the subscriber shows a new commit; each range covers five restarts.

While a transaction is prepared, neither the publisher nor a subscriber can remove old row versions, so updates of a hot row
become slower on both. The applier then searches from the newest version, but PostgreSQL's uniqueness check still visits all
of them. A longer wait or a higher rate than measured here can therefore make a subscriber fall behind until the verdict. The
relay keeps its change log from the oldest unresolved transaction.

### A subscriber far behind

Three subscribers take the same tables. One stays current, and two are stopped while the publisher writes WAL in transactions
that update 50 rows and insert one.

| Backlog of WAL | 5 GiB | 20 GiB | Extrapolated to 500 GiB | Limit |
|---|---|---|---|---|
| Change log, GiB | 0.60 | 2.36 | 59 | |
| Segments | 10 | 38 | 950 | |
| Relay peak RSS, MiB | 190 | 190 | 190 | 512 |
| Relay RSS after a restart and the seeks, MiB | 36 | 41 | 186 | 512 |
| Applier peak RSS, MiB | 94 | 97; 111 with the catch-up | | 256 |
| Relay restart, s (noisy) | 0.16 to 0.21 | 0.19 to 0.25 | 0.98 | 3 |
| Seek to 16 random positions outside the page cache, s (noisy) | 0.02 to 0.42 | 0.02 to 0.20 | 0.02 | 1 |
| Start of a stopped applier to its first change, s (noisy) | 0.13 to 0.27 | 0.11 to 0.16 | 0.11 | 3 |

A restart reads the names of the segments and the last segment. A seek finds its segment by name and reads the block headers
of that segment only. So the number of segments is all that grows with the backlog, and 500 GiB of this WAL makes about 950.
A run with 964 segments (`--size 4GiB --relay-key segment_size=512KiB`) restarted in 0.16 to 0.19 s and then had an RSS of
34 MiB.

The extrapolation is the line through the shortest times at the two sizes, and never decreases. It multiplies their noise by
32, so on a busy machine it can exceed its limit by chance.

| Lag of the current subscriber at 100 txn/s, ms (noisy) | No backlog | 5 GiB | 20 GiB | During the catch-up | Limit |
|---|---|---|---|---|---|
| p50 | 4.4 | 3.0 | 3.4 | 5.2 | increase of 20 |
| p99 | 25 | 13 | 15 | 26 | |

One stopped subscriber catches up, in 65 s, and equals its slice. For the other, `max_slot_lag` is lowered to 32 MiB above its lag. The
scenario checks that the slot survives that, writes WAL beyond the cap, and then checks that:

- `status` shows `lost`, names `max_slot_lag` and exits with code 3, and the relay logs the loss;
- the change log shrinks to at most two segments (from 2,439 MiB to 10 MiB);
- the applier exits with code 3 and changes nothing, even after the cap is raised and the relay restarts;
- after `resync` the subscriber equals its slice.

### Many tables

These figures are not from a `testbed scale` scenario. The publisher had 2,000 tables of 20 rows, and one of 100,000 rows in
1,000 partitions. `pgbench` updated a uniformly random table at 5,000 txn/s, on 16 of the machine's cores, which other jobs shared.

| Measure, s (noisy) | Result | Limit |
|---|---|---|
| `check` | 4 to 7 | |
| `apply --create-tables` and the initial copy | 11 | |
| `verify` | 14 to 16 | |
| Lag | 0.05 to 0.09 | |
| Greatest sampled lag after SIGKILL of the applier, three runs | 1.6 to 2.5 | 3 |
| The same for the relay | 1.2 to 2.1 | 3 |
| Lag of updates to the 1,000 partitions, with the same partitions on the subscriber | 0.07 to 0.12 | |
| `ADD COLUMN` on every table | 13 | |

- A copy locks each table, partition and index in one transaction on the subscriber, and `--create-tables` takes about six locks
  for each table. A server has room for `max_locks_per_transaction × (max_connections + max_prepared_transactions)` locks, and
  otherwise reports `out of shared memory`. `pgfanout check` warns if its estimate exceeds that.
- If `--create-tables` needs more than two seconds, the subscription is `blocked` on a missing table until it has finished.
- Each of an applier's connections keeps about 2,000 prepared statements, in up to 92 MiB of its backend's memory here. Load
  that is spread evenly over more than about 1,000 tables is planned repeatedly, and catches up more slowly.
- A statement on a subscriber's table costs about 17 µs for each partition if it updates several rows. Above 64 partitions, hot rows
  also become slower while an old transaction prevents pruning.

## The largest backlog

`testbed scale backlog --size 48GiB`, in one run with all servers on 8 cores. The change log held the 48 GiB of WAL in 5.62 GiB
(11.7%) and 90 segments. The late subscriber applied it in 229 s and then equaled its slice, while the current one had a p99 lag of 21 ms.

| | 12 GiB | 48 GiB |
|---|---|---|
| Relay peak RSS | 103 MiB | 103 MiB |
| Relay restart, longest | 0.25 s | 0.22 s |
| Seek in an uncached log, longest | 0.19 s | 0.18 s |

The limit was the test's: its publisher needed 12 minutes to write that WAL, and the volume had 24 GB free. 500 GB has not been
run. At these rates it would need 59 GB of change log, two hours to write and 37 minutes to apply.

## A backlog of 500 GB

```sh
TMPDIR=/dev/shm bin/testbed scale backlog --size 470GiB --row-size 3968 --rate 1400 --relay-key data_directory=DIRECTORY --timeout 130m
```

One run of f969fc0, with all servers on 8 cores. Each of 1.84 million transactions inserts one row and updates 50 of 25,000. An updated row has
3,968 bytes, stored uncompressed: 128 random hexadecimal digits, 31 times. All of it is published. The relay's files were on a disk that
writes 280 MB/s. Those of PostgreSQL were in memory, so **the apply rate includes no flush**. After two minutes the current subscriber's table had
grown to 3 GB, and all servers got `autovacuum_naptime = 5` and `autovacuum_vacuum_cost_delay = 0` manually.

| Backlog | 118 GiB | 470 GiB (505 GB) |
|---|---|---|
| Change log; segments | 1.75 GiB; 147 | 7.0 GiB; 587 |
| Relay peak RSS, also through the catch-up | 139 MiB | 139 MiB |
| Relay's other files; descriptors | 8; 19 | 8; 20 |
| Relay restart, longest | 0.20 s | 0.20 s |
| Seek in an uncached log, longest | 33 ms | 35 ms |
| Applier's start to its first change, longest | 0.11 s | 0.13 s |
| Lag of the current subscriber, p50 and p99 | 1.2 and 12 ms | 1.3 and 13 ms; 3.0 and 17 ms during the catch-up |

Writing took 22 minutes and pinned at most 1.1 GiB of WAL. The catch-up took 739 s with an applier of 206 MiB, and the subscriber then equaled its slice.
Its tenths ran at 2,521, 2,537, 2,774, 2,852, 2,693, 2,083, 2,592, 2,518, 2,753 and 2,632 txn/s, about 690 MB of WAL a second, so the
rate does not depend on the distance. The other slot was lost at a lowered `max_slot_lag`, which shrank the log to 4 MiB.

The same test with freight was not run. Its limit is the test machine's 24 GB of disk: 500 GB is 860 million transactions, whose change log has
60 GB before any of their rows is stored three times. Writing them takes six hours at 40,000 txn/s.
