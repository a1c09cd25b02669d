# Large transactions

## Problem

A transaction of 4.6 GB delayed a subscriber that did not receive its table by 18.5 s. Beside one of 0.75 GB, small commits
waited 18.7 s, against 5.5 s with built-in replication. After the commit record, three steps ran while every later commit waited:

1. The decoder read its spill file and passed each row to the change log, which compressed and wrote it.
2. Every stream decompressed and filtered all of those rows.
3. One backend of the subscriber wrote them.

The first two explain the unrelated subscriber. The third is nine tenths of the wait of the others, and it was already a binary
COPY, so no statement could make it much faster.

## Options

| Option | Result |
|---|---|
| Compress blocks early, and copy them into the log at the commit | Not built. Copying 1 GB or more still takes about a second. |
| Write blocks into the segments early, and refer to them | Not built. An open transaction would hold back the floor, and aborted rows would count against slots. |
| A row file for each large transaction, hard-linked into the log, with the tables of each block in the entry | Chosen for 1 and 2. The entry has about 30 bytes for each 256 KiB. |
| Several backends for one transaction | Impossible without breaking P2: their commits do not become visible together. |
| Uncommitted rows in the stream itself | Not built. Entries would interleave, and positions, failover and recovery would all need to know. |
| A separate preview, written in a transaction that only the entry can commit | Chosen for 3. |

The preview has no stored state and needs no guarantee. The entry still carries all rows, and the applier omits its first ones only
if their count and hash equal those that it wrote, with the same table definitions. The costs: the rows crossed the network twice until [the relay omitted them](#omitting-the-written-blocks),
and the open transaction prevents pruning on the subscriber for as long as rows arrive, and 30 s more.

At first the rows before the 8 MiB threshold stayed in the entry. The preview then was no prefix, so they are now moved too.
A restored decoder must not truncate a row file to its checkpointed size, as it does a spill file: the log may have linked it.

## Measurements

`testbed scale beside`: the longest commit-to-visible time of small commits, in seconds. These are three alternating runs with
768 MiB on 32 idle cores. Built-in replication ran after each, on the same publisher.

| | Slice with the table | Slice without it | Built-in, with the table |
|---|---|---|---|
| 59b1c9e | 13.4, 6.54, 5.92 | 0.90, 0.61, 0.64 | 19.3, 10.4, 8.41 |
| Row files and previews | 1.06, 0.97, 0.94 | 0.034, 0.055, 0.024 | 10.5, 8.88, 10.4 |

So this scenario does not reproduce the deficit against built-in replication: 59b1c9e already waited less. The following are single
runs on a loaded machine, with all files in memory.

| | Size | With the table | Without it | Built-in |
|---|---|---|---|---|
| Row files alone | 768 MiB | 8.66 | 0.074 | 6.72 |
| Row files and previews | 768 MiB | 1.41 | 0.075 | 4.79 |
| Row files and previews | 4,400 MiB | 10.3 | 0.21 | 17.0 |

Row files thus account for the gain of the unrelated subscriber, and previews for that of the other. The remaining wait included the
second transfer of the rows.

Decoding now asks for each row whether its table is published, which is 1.7% of a profile of `BenchmarkFreight`. Timing did not
resolve the difference. In thousands of transactions a second, 59b1c9e against the new code: 966, 932, 954 against 784, 949, 793 on
one machine, and 729, 448, 953 against 745, 828, 520 on another.

## Concurrent, prepared and updating transactions

At 10f5c061, small commits waited 13 s behind an UPDATE of 2 GB, 20 s behind a PREPARE and 9 s behind two concurrent INSERTs. Once every statement of an
ordinary owner's table ran in an executor with literals, 500 MB sufficed for 8 to 18 s (one run each, on a busy machine).

The wait is the time that the subscriber's one backend needs, minus the time that the publisher has needed, plus whatever follows the commit. So every large transaction
needs a preview, nothing may be repeated at its commit, and the backend must be as fast as the publisher's.

| Change | Reason, and its own gain |
|---|---|
| Up to 8 previews at once | The second transaction was written only after its commit. A wait for the extension of a relation rolled a preview back, and no longer does. |
| A preview continues into a PREPARE | The rows were written twice. Every preview is now planned as a prepared transaction, which is also correct for a commit. |
| The relay omits the written blocks | All rows were decompressed, sent and hashed again after the commit. Not measured apart. |
| A preview is read twice instead of buffered | It starts only above 16 MiB, since a batch cannot continue it. Eight buffers would take 128 MiB. With 8 previews the applier's RSS peaked at 188 MiB. |
| Binary arrays instead of literals in the executor | An UPDATE of 300 MB: a wait of 3.7 s instead of 9.9 s (single runs, on a busy machine). |
| The backend keeps its heap | An INSERT of 400 MB: 136,000 page faults instead of 431,000, and 2.6 to 2.9 s of CPU instead of 4.5 (two runs each, on a busy machine). The publisher's backend took 2.7 to 3.6 s. |
| Only changed columns are assigned | See [an UPDATE](#an-update). |

With the first five changes, single runs on 8 idle cores gave 4.2 s behind the INSERT, 2.4 s behind two, 2.7 s behind the PREPARE and 22 s behind the UPDATE.
With all, the medians of three are 0.26, 0.19, 0.47 and 7.5 s; `docs/performance.md` has the ranges.

Parts of 512 KiB instead of 2 MiB did not avoid the page faults (472,000), and gained nothing once the heap was kept. glibc trims above twice the largest freed block, and
a statement has about six copies of its arrays, whatever their size.

### Omitting the written blocks

| Option | Result |
|---|---|
| The relay omits what its preview has sent | Not built. An applier can stop before the end of the preview, and would then restart. |
| The relay hashes the filtered rows instead of sending them | Not built. Decompressing and filtering 2 GB still takes about a second. |
| **The applier reports its written blocks when it reaches the entry** | Chosen. If the request fails or is late, the stream has all rows, as before. |

The relay proves only that one block would have the same output: it is in the preview's file, and the filter has the same stateless rules for its tables. The applier
keeps its digest at the end of each block, and so checks the order, the gaps and every row that it receives. It asks again for the block with the first row of each table, so the entry
loads and compares every model. A test changes `publish` while the transaction is open, and has wrong rows without the comparison of the rules.

### An UPDATE

SQL only, 200,000 rows of 520 bytes. The table has the backend's lowest CPU time in three runs on a busy machine; the highest was up to 24% more.

| Statement | µs a row | Relative to the publisher |
|---|---|---|
| The publisher's `UPDATE parcel SET amount = 1` | 5.15 | 1 |
| MERGE of all columns by key | 8.75 | 1.70 |
| ... as a merge join over the range of keys | 7.85 | 1.52 |
| ... by known TIDs | 8.75 | 1.70 |
| **MERGE of the changed column by key** | 6.6 | 1.28 |
| ... by known TIDs | 6.65 | 1.29 |
| One value for all rows, with `id = ANY`, a range of keys, or `ctid = ANY` | 5.8 to 6.2 | 1.13 to 1.20 |

A wait of 2 s behind 22 s needs 1.09. Only the last row comes within the noise of that, and it applies only if all rows get the same value, so it was not built. The chosen statement has 88% of
its rate, and the wait on idle cores (1.34) agrees with the table. Several backends remain impossible: no two XIDs become visible together, and a parallel worker cannot write.

WAL does not tell which columns an UPDATE has changed, so a second connection compares each part with the committed rows, one part ahead of the writer. It also reads the pages
for the writer. It costs about 3.5 µs of CPU for each row, and stops for a table once every column has changed.

That connection cannot see the transaction's own changes, and a column can return to its committed value. A filter of the written keys would need memory for each row. Instead, a column
is omitted only while every statement has kept it, and a DELETE, a changed key or a missing row ends the omission for the table. The test fails without each of the rules that were disabled in turn (the intersection, the DELETE and the missing row).
A local edit that commits between the comparison and the write survives in an omitted column, as if it had waited for the transaction.

An independent test found a **wrong row**. The comparison relies on the publisher's row locks, which a rollback to a savepoint releases. A lagging preview had not yet read the error that ends it, a small commit changed a compared
column before the write, and the transaction then repeated the same UPDATE. The entry's rows equaled the written ones, so the column stayed omitted. The relay's answer to the written blocks now proves that the preview has reached its
entry without a rollback. Without that answer, the applier discards a transaction that has used a comparison (`TestRolledBackPreviewDoesNotOmitColumns`).

In 44 random rounds on PostgreSQL 15 and 18, of which 12 preceded that fix, no table differed. They ran UPDATEs of 25 MB and `COPY`, concurrently, prepared and with 12 rollbacks to savepoints, beside 28,000 small commits on the same rows and 17 kills and
pauses. Two subscribers, one with a row filter, a column list and an ordinary owner, continued 69 previews. Only reading the proof found the defect.

## Not done

Rows in subtransactions of less than 4 KiB, and rows above 1 MiB, stay in the entry and cost what they did. A large UPDATE without a preview, as in a backlog, assigns all columns.
