# Hot rows while prepared transactions overlap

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
