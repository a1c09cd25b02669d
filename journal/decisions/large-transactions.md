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
if their count and hash equal those that it wrote, with the same table definitions. The costs: the rows cross the network twice,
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

Row files thus account for the gain of the unrelated subscriber, and previews for that of the other. The remaining wait includes the
second transfer of the rows. The relay could omit them, but then the applier would have to trust the preview.

Decoding now asks for each row whether its table is published, which is 1.7% of a profile of `BenchmarkFreight`. Timing did not
resolve the difference. In thousands of transactions a second, 59b1c9e against the new code: 966, 932, 954 against 784, 949, 793 on
one machine, and 729, 448, 953 against 745, 828, 520 on another.

## Not done

Rows in subtransactions of less than 4 KiB, and rows above 1 MiB, stay in the entry and cost what they did. A prepared transaction
is written again, because its statements must lock fewer partitions. An applier follows one preview at a time.
