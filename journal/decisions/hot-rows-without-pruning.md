# Hot rows while prepared transactions overlap

[Transactions in doubt](transactions-in-doubt.md) has since replaced the hints in custom settings by TIDs that the applier keeps.

## Problem

A prepared transaction keeps the subscriber from pruning, so freight's hottest dock rows collect tens of thousands of
versions in five minutes. A backward index scan found the live one at once, because new versions went to the end of the
table ([scale scenarios](scale-scenarios.md)). Every earlier test had one generation of long PREPAREs.

The first [paced run](paced-peak.md) had two. After the first generation ended, autovacuum freed the start of the table,
and new versions went there, below the unprunable versions of the second generation. Analytics fell from 40,000 to
2,700 txn/s and stayed there. Its scans read 190 index entries each, and most stack samples were in
`heap_hot_search_buffer` and `XidInMVCCSnapshot`, which searched the XIDs of 1,000 prepared transactions for each version.

## Options

| Option | Result |
|---|---|
| Keep autovacuum away from the table | Not built: with overlapping PREPAREs it would never run |
| Return each new TID to the applier | Not built: MERGE has RETURNING only from PostgreSQL 17, and a batch is sent before its predecessor has run |
| Keep TIDs in custom settings of each backend, and follow the update chain with `currtid2` | Taken |

A scan that takes over 60 µs stores its result under a hash of the key. A hint is used only if it leads to a visible row
with the key, so a wrong one costs only time. Storing the result of every scan was rejected, because the cold keys of
other tables would evict the hot ones.

Measured on that subscriber, 8 cores, by restarting its applier on the remaining backlog; one run of 25 to 30 s each. The
second and third binaries also had 14 minutes of other changes, which do not affect the index entries read.

| Hints for each backend | txn/s | Index entries read for each update |
|---|---|---|
| None | 2,700 | 190 |
| 512 | 7,000 to 13,000 | about 95 |
| 16,384 | 27,000 to 33,000 | 14 to 20 |

The guess that a few hundred rows cause the cost was wrong: thousands of moderately hot rows do, because few of their
updates are HOT. PostgreSQL 15 keeps 512 hints, because it sorts all settings whenever one is added; that was read, not measured.

The remaining samples include the unique check of an update that is not HOT, which visits the key's index entries. SQL
cannot avoid that.

## One transaction that stays prepared

At 9363fdb, `hot-rows --transactions 12000000` gave 51,374, 52,713 and 35,347 txn/s on three 8-core machines, on which `catchup-1` gave 92,733, 93,747 and
77,203. That is 46% to 56% of the usual rate. The target of 80% is missed, and the hints neither help nor harm this case.

## A low fillfactor

[Late PREPAREs](late-prepare.md) do not help while the transactions are in doubt. One recording was released at 40,000 txn/s to four copies of analytics, on
8 cores each, at 898eb38. On two, `fillfactor = 10` was set on `dock_capacity` manually. The first three columns are from the fifth minute.

| Fillfactor | HOT updates | Idle CPU | Table, MiB | Lag p50, ms | p99, ms |
|---|---|---|---|---|---|
| 50, as in the schema | 63%, 62% | 32%, 35% | 179, 183 | 1,050, 2,032 | 14,326, 12,215 |
| 10 | 93%, 93% | 63%, 56% | 223, 223 | 22, 20 | 446, 273 |

An update that leaves its page goes to one with 90% free space, so the row's next hundred versions need no index entry.

| Option | Result |
|---|---|
| Advise the setting in the manual | Rejected: the targets are for default settings. |
| Lower it on every table with updates | Rejected: a large table with uniform updates, or with updates of an indexed column, could grow tenfold. |
| **Lower it by the subscriber's statistics, only while pruning is blocked** (a1a4ba7) | Taken. It took effect 16 s after the load began. |
| Roll the transactions back and prepare them again, to advance their XIDs | Not built: P3 allows that only for DDL and copies. |

With the low fillfactor, the TID hints were suspected of costing more than they save. At a release of 80,000 txn/s, the WAL that remained at one moment was:

| Hints | GiB behind |
|---|---|
| From scans of 60 µs, the default | 0.3 |
| From scans of 400 µs | 2.5 |
| None, two machines | 6.1, 6.4 |

They stay. The statement on the docks remains serial: it occupied 0.8 backends with 1,000 prepared transactions and 1.1 with 5,000, while a third of the CPU time was idle.

## What the docks still cost

Equal machines differed by a factor of two, so a temporary build changed its variant every 0.4 to 1.5 s of one run, on a backlog with 1,000 transactions in doubt. A variant that
omits all updates of the docks gives the limit of any design for hot rows. Each figure is from one 8-core machine.

| Variant | Change of the rate | Decision |
|---|---|---|
| Hints only in statements that change a hot row; a sketch in the applier counts each key's changes | +7%, in 14 of 15 intervals of 20 s | Taken. The updates of orders had paid for hints too. The other rows compare with this one. |
| Hot and cold docks in separate statements | 0% | |
| Hints from scans of 15 µs instead of 60 | -2% | |
| A statement for every 2 dependent rows instead of 8; for every 50 | 0%; -2% | |
| `MERGE ... RETURNING` passes each new TID through the applier to all backends | +1%, +3%, +7%; after a restart, with more noise, +9% and +16% | Not taken: it needs PostgreSQL 17, so both mechanisms would remain. The prototype served only this table. |
| No update of the docks | +12%, +25%, +28% | The limit |

The rate is therefore 78% to 89% of that limit, and the guess that the serial statement on the docks bounds it was wrong. The rest is the [cycle of a verdict](verdict-cycle.md).

The fillfactor was restored 11 to 13 s after it had been lowered, and lowered again after 35 to 48 s, on all four machines. One insert for every ten updates counted as a growing table, and the open
transactions of a slow recording insert about that many docks. With a threshold of one in four it stayed low.
