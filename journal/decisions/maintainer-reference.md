# Maintainer's reference

The manual had grown to 154 kB, mostly by lists of special cases. It now states each general rule once, and leaves a rare stop to
its own message. This file keeps the details that only a maintainer needs, as of release 0.3.0.

## Relay

A large transaction's rows are
compressed into a *row file* as they arrive, which the change log links at the commit. That starts at 8 MiB.
A `Commit` omits the tables that no publication
contains. A `Prepare` keeps those until its verdict, because one can be published before it.

A change is sent at once, unless the publisher flushes
more than 4,000 times a second (fewer with over 12 subscriptions). The relay then reads WAL once every 2 ms to 10 ms,
which bounds its writes to the appliers.

**Large rows.** The decoder and all streams process rows above 4 MiB within one memory budget. A stream writes the
filtered row to a temporary file in the data directory and sends it from there, so a slow subscriber holds no memory.

Slot rows are not written while the publisher is idle, and only
rarely while a transaction stays open or prepared.

A relay's restart reads the names of the segments and the last segment. A seek finds its segment by name and reads the block
headers of that segment only. So only the number of segments grows with the backlog.

With `two_phase = false`, a slot retains a PREPARE of tables outside its slice up to half of `max_slot_lag` and `max_log_size`. If such a table
joins the slice after that, it is copied. Each stream keeps an index of all partitions in its slice, outside the limit on filter plans.

## Applier

A statement names the partition of its rows where it can, and always searches the key's index.
One that finds its rows by `ctid` follows one that locks them, if other sessions may update the table.

After a failed batch, the applier tries
again, and for five minutes the changes that may move the same unique value between rows wait for each other. A
second failure is replayed row by row: everything before the failing transaction is committed before the subscription
stops. If none fails, all changes of such values wait for every earlier transaction. After three failures in quick succession,
batches apply one row at a time for 30 s.

Each of an applier's connections keeps up to 10,000 prepared statements. With thousands of tables the applier uses larger
batches on fewer connections, which bounds the memory of their plans.
Above 64 partitions on the subscriber, hot rows can become slower while an old transaction prevents pruning.

Later commits wait for all of a large transaction if it is prepared, has DDL, a TRUNCATE or a rolled-back savepoint, runs a trigger
or a default such as `now()` on the subscriber, or is not the oldest large one, and behind a connection pooler. They wait for the rest of it from
its first row above 1 MiB, small subtransaction, change of a table with a trigger or a deferrable constraint, or UPDATE or DELETE without a key.

A new partition locks its parent exclusively, or a query that is being planned would miss its rows. A prepared transaction omits that lock
while it is in doubt, and is prepared again with it directly before its commit. If the applier has already received that commit, as in a
backlog, it takes the lock at once. A conflict or a stop before the commit releases the lock, and that process then always omits it.

A `TRUNCATE` deletes the rows instead if an empty table references the truncated one, unless that has a replica trigger.

### Workers

The server runs one flush at a time, and waking a backend can take longer than a flush. The scheduler therefore uses few of both.

| Transaction | Worker |
|---|---|
| A batch | The last one that becomes free early enough to write its rows, by an estimate from their number. Small batches stay on one worker, as does one that depends almost wholly on its predecessor. |
| A verdict | During a backlog with `busy_wait`, the *flush worker*, which polls for the batch's commit. Otherwise the batch's worker. |
| At least 8 PREPAREs whose dependencies allow it, or 2 while the subscriber is current | A *group*, with a worker for each. They write their rows early, and the first releases the others during a verdict's flush, so that they share the next flush. |
| Any other PREPARE | That of the verdicts, or one of its own if it has many rows |

Workers connect when they are first needed. The first one can run everything, so a connection that the subscriber refuses for lack of
slots only costs speed. It is tried again at intervals that grow from 2 s to a minute.

## Copies

A copy starts, with two, while all copies have less than half of the publisher's spare connections, and gets more up to a quarter. A relay reads at most 24 ranges at once, each of up to 32 MiB.
After an interruption the remaining ranges come from a new snapshot, and the rows whose keys
the log has changed since are read again. Staged rows are kept only for the same publications and history, and DDL
invalidates only those of its table.

Added, dropped and renamed columns, wider types, new enum labels and indexes restart a table at most twice. The third restart for an attached
partition, a row filter or a replica identity pauses the stream. Removing a list or range partition causes no restart, if the relay's role may read the partitions.
A copy with a paused stream finds its stops one at a time, and applies the skipped transactions again after each; staged rows are kept.

## Schema changes

An existing table counts as prepared for the subscription if it is empty, is no part of a
local hierarchy with rows, and either a publication names it with `FOR TABLE` or both of these hold:

- It has most of the published columns, or no others.
- Its owner is the applier's role, has that role as a member, has granted it a privilege on the table, or owns another
  table of the subscription.

The applier never has the publisher's `USING` expression. It converts stored values only to a wider integer or `numeric`, a higher
length or precision, between `text`, `varchar` and `citext`, between the two timestamp types in UTC, from `cidr` to `inet`, and
to or from a domain. It makes any other change while the table is empty, and drops a default that the new type does not accept.
If the rows must stay for a copy, it retires the column and adds a new one.

- If a composite type gets a field while only a prepared `ADD COLUMN` uses it, the table is copied.
- With `schema_changes = "none"`, a renamed enum label copies the table unless it is already renamed, and a retired table whose name is reused only has its rows replaced.
- A partition that is detached from a published root and stays in the slice takes its rows from the subscriber's root. It is copied instead if
  its transaction also removes rows that reference it through that root.

## Commands

A row is reported as `missing`, `extra` or `different` only after the subscriber has caught up twice
while the row stayed unchanged on the publisher. A row that changes too often for that must equal one
of its recent versions in the change log. A row that neither test decides is counted as
`undecided_count`, and the exit code is 1 unless a row differs: a hot row that matches none of those versions
while the log omits its TOAST values, or hot duplicates in a table without a key. `verify` releases a table within 0.2 s if DDL on the publisher waits for it, and compares it again.

A slot is usually ahead of the last transaction that its subscriber has recorded. If the change log shows a transaction of
the slice in between, or does not reach back that far for a disabled subscription, `adopt` compares all rows as `verify`
does. It drops the slot only if the
subscription was running, or if a superuser's `dsn` shows that the server has applied one of its transactions since its last start.

## Tests

### Simulation

The tests of `order` run both packages against models of the relay and the subscriber: locks, delayed results, failed statements, lost
asynchronous commits, copies, an operator's mistakes, and a crash between any two actions. They check P1 to P5 and the absence of deadlock
and livelock. The second command compiles the package with each bug of `testdata/mutations.txt`, and requires that the simulation finds it.

```sh
go test ./internal/apply/order -run Simulation -seeds 100000
go test ./internal/apply/order -run Mutations -mutate
```

### The history checker

| Promise | Evidence |
|---|---|
| P1 | Every transaction inserts a receipt as its first and its last change, into a table without a key. Each committed receipt must appear once, and no other. |
| P2 | The receipts of every snapshot must be a prefix of the commit order, and the checksums of the other tables in that snapshot must equal the sum of the prefix's changes. The subscriber's WAL must have the commits in order. |
| P3 | In the subscriber's WAL, the GID must be prepared at each later commit that is older than the publisher's verdict, except at one migration directly after a rollback. The same verdict must lie between its two neighbors. The payments on the subscriber must equal the coordinator's ledger. |
| P4 | At an injected conflict or missing column, the reported LSN, the rows and `pg_prepared_xacts` must match that position, which for a resolved PREPARE is any up to its verdict, and the other subscribers must advance. Any other stop fails the run. |
| P5 | A slot may be lost only after an event in the table above, with a reason and exit code 3. No snapshot may have both an erased transaction and a later one. |
| I1 | After `wait` succeeds, every snapshot must have the commits that were acknowledged before it began. After `streaming`, it must have those below `confirmed_lsn`. `verify` must find a deleted row and no other. After a stall of 10 s, `status` must name a cause. |
| I2 | A subscriber's own prepared transaction must survive `drop`, `resync` and copies. `repair` must change no checksum. |
| I3 | No receipt outside the slice may appear, and a table that has left the slice must not change. |

The packages' own tests cover the rest of I1 to I3, and the benchmarks measure I4.

The workload has hot rows, moving keys and unique values, rows that cross a row filter, TOAST values, duplicate rows,
transactions of 27 MB that stay open, parallel queries in savepoints, keys of single partitions, and unsupported types in an
unpublished table. 5% to 30% of the transactions are prepared. Twice a second, a column or a partition changes
on the publisher only.

### The fault campaign

It runs a publisher, relays, the coordinator with its ledger, and four subscribers with different slices and options.
Each round combines one to four faults with at most one scenario. Afterwards everything must recover within two minutes,
without an operator unless a slot may be lost. The load drops to a tenth after 20 s of a round.

| Target | Faults | Scenarios |
|---|---|---|
| Relay | SIGKILL, SIGTERM, pause, full disk, failing writes, torn tail | A flipped bit, an empty or old disk, an exceeded limit |
| Applier | SIGKILL, pause, pause beside a replacement, terminated backend | `resync`; a table copy on request, for a row filter, a wider slice, corrected `publications` or a narrower key; each with a fault inside the copy |
| Publisher | SIGKILL, pause, restart | A crash inside a record, one or two synchronous failovers, an asynchronous one, two promotions to one timeline number, a restore |
| Subscriber | The same | A conflict with a repair or `skip`, a missing column, a synchronous or asynchronous failover, a restore, a locked table, DDL beside a prepared transaction, `verify` and `repair` |
| Coordinator, ledger | SIGKILL; pause of the coordinator | A delayed verdict |
| Links | Cut, refused, silent in one or both directions, delayed | |

SIGKILL keeps the page cache, so a missing `fsync` is found instead by the tests of `changelog` and `decode`, and by
power loss on real machines.

### Other generators

`go test ./testbed/compat -run 'RandomLocalWriters|RandomTriggers' -row-seed N` generates local writers, and compares triggers and
defaults with built-in replication.
`go test -tags django ./testbed/compat -run Django` runs 33 Django migrations under load; it needs Django and psycopg2.
`lz4` and `zstd` are tested on 17 and 18 only, because the tested builds of 15 and 16 lack them.

### PostgreSQL's test suites

```sh
bin/testbed regress --version 18 postgresql-18.6/src/test/regress
bin/testbed regress --version 18 postgresql-18.6/src/test/isolation
```

The suite runs on a publisher while the relay is killed every 2 s on average (`--kill-interval`). The run passes if no slot is lost and the
change log equals `pgoutput`'s decoding, value by value. Use the source of the server's minor version, with `regress.so`
built, in a directory that the server's user can read. A sixth of the regression tests print other output than usual, because a
publication of all tables exists. Remove `attribute_version` and `rowtypes_alter` from the schedule if they are there:
they store values at which `pgoutput` fails.

### Scenarios of scale

| Name | Scenario | Space in `$TMPDIR` |
|---|---|---|
| `open` | 5,000 interleaved transactions write 4 GiB | about 18 GiB |
| `large` | One transaction writes 10 GiB | about 28 GiB |
| `beside` | Small commits beside one transaction of 768 MiB, also with built-in replication | about 4 GiB |
| `subscriptions` | 500 appliers (`--clients`), 200 for each `up` (`--per-machine`): idle, under load, and while a relay and appliers are killed | about 20 MiB for each, and 40 MiB of memory |
| `slice` | A subscriber with a thousandth of the rows passes 2 million commits (`--commits`) | about 1 GiB |
| `clients` | 500 clients (`--clients`) pause at different positions, with 1,000 unpublished tables (`--tables`) | about 2 GiB |
| `prepared` | Two transactions stay prepared for five minutes under load, while every process is killed | about 5 GiB |
| `backlog` | Two subscribers fall 20 GiB behind; one catches up, and one passes `max_slot_lag` | about 8 GiB |
| `copy` | A table of 20 GiB is copied under load, while each process and server is killed | about 100 GiB |
