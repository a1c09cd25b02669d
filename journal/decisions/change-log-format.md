# The change log: format, recovery and the memory tail

## Problem

The log holds the only copy of a lagging subscriber's changes. It must take 1,000,000 freight
transactions a second, occupy at most 1/6 of the WAL that it covers, serve 2,000,000 transactions a
second to one reader from disk, and open and seek in the same time at any size. An entry can be
10 GB, and the disk can be full.

All figures are from a 32-core AMD EPYC machine that other jobs also used (load average 20 to 28
unless stated), with files in the page cache. Cold-cache times were not measured.

## Compression

I expected plain zstd to miss the size target, because LSNs, XIDs and timestamps differ in every
entry, and planned a delta or columnar transform. The measurement made that unnecessary. One core,
generated freight entries of 227 bytes a transaction, best of three:

| Codec | Block | Bytes/txn | txn/s |
|---|---|---|---|
| S2 | 256 KiB | 101.3 | 2,670,000 |
| zstd fastest | 16 KiB | 69.0 | 910,000 |
| zstd fastest | 64 KiB | 65.8 | 1,060,000 |
| **zstd fastest** | **256 KiB** | **65.8** | **900,000** |
| zstd fastest | 1 MiB | 65.7 | 880,000 |
| zstd default | 256 KiB | 66.7 | 820,000 |

S2 misses the limit of about 90 bytes. Above 64 KiB the block size does not affect the result;
256 KiB gives a seek a quarter of the headers to read. One core is just short of the rate target,
so up to four blocks are compressed at once.

The generator could have been too regular, so I also decoded 400,000 real freight transactions
(42,000 a second, no two-phase): 668 bytes of WAL, 220 bytes of messages and **62.1 bytes of log**
for each, which is 1/10.8. One reader returned 3,600,000 to 3,760,000 of them a second.

`go test -bench . -cpu 4 ./internal/changelog`, three runs:

| Benchmark | Result |
|---|---|
| Append and Sync, no readers | 1,960,000 to 2,190,000 txn/s |
| The same with 100 readers of the tail | 1,970,000 to 2,080,000 txn/s |
| One reader from disk | 3,660,000 to 3,720,000 txn/s (4,940,000 on the idle machine) |
| Seek | 0.7 to 1.1 ms |

Append reaches about 55% of the bound of four cores that only compress. The readers of that
benchmark do not parse what they receive, so it shows only the cost of sharing and waking.

## Memory and the cost of Append

A relay that decodes 1,500,000 transactions, under the conditions in `decode-speed.md`:

| Change | Page faults | Peak RSS, MiB | Time, s |
|---|---|---|---|
| Tail of 8 MiB instead of 32, and smaller receive buffers | 36,000 to 15,000 | 153 to 71 | 1.96-2.10 to 2.09-2.14 |
| Buffers of evicted blocks and of encodings are reused | 18,000 to 12,500 | 82 to 59 | 1.74-2.05 to 1.61-1.79 |
| Whole entries without definitions are stored with one copy | | | 1.59-1.95 to 1.39-1.73 |

The first change alone was slightly slower on this machine, whose memory had all been touched before. The last
cut Append from 14% to 7% of the decoding goroutine.

A tail of 8 MiB holds about one second of the peak load. A reader that falls out of it pays about 0.3 µs for a
transaction, or 1% of a core at that load. A block counts the readers that are on it, and its buffer is reused
only if there is none at its eviction. Otherwise the garbage collector frees it, so nothing waits for a reader.

## The manifest is the commit point

The usual recovery scans the last segment and keeps every valid block. It must guess whether a bad
block is a torn write or corruption. Here the decoder restarts from a checkpoint that is committed
after Sync, and repeats all later entries anyway. So Open keeps exactly what the manifest names,
and every defect below that is corruption. The cost: after a crash, the entries since the last Sync
are unavailable until the publisher is reachable again.

Replacing the manifest by rename needs free space, so a full disk could not be emptied. It is
overwritten in place instead, in two copies. Alternating between the copies would save one fsync,
but damage to the newer one would then silently move the log's end below the decoder's checkpoint.
Both copies are therefore written at each Sync, one after the other.

## Segments may start inside an entry

If segments started only between entries, a 10 GB entry would make one segment, and Open and seek
would grow with it. A segment is instead named after the EndLSN of the last entry that *began*
before it, which the Begin message supplies in advance. Segments are limited to 64 MiB and 4,096
blocks, so the block headers suffice as the index. The name also has the cumulative byte offset, so
sizes need no stat call and a missing segment cannot be skipped.

| Log | Segments | WAL covered | Open | Seek | Peak RSS of the process |
|---|---|---|---|---|---|
| 0.5 GB | 8 | 4.6 GB | 2.0 ms | 0.9 ms | 149 MiB |
| 5.0 GB | 75 | 46 GB | 2.2 ms | 1.3 ms | 156 MiB |

At 500 GB of WAL only the list of names grows, to about 800. One entry of 10 GB was written in
11.6 s and read in 6.8 s with a peak RSS of 124 MiB, and Open took 1.9 ms.

## Heartbeats

Ten heartbeats a second with a Sync each second would write 86,400 small blocks on an idle day. The
latest heartbeat is kept beside the tail and in the manifest, and enters a block only before another
entry. An idle log does not grow at all.

## Testing

The crash test clones the memory filesystem before every modifying operation, with a random subset
of the unsynced changes, some of them torn. It then recovers, compares with a model, completes the
log and compares again. One run covered 15,842 crash points, and the whole package took 15 s on
four cores; the committed test has 16 of those 60 seeds.

The tests passed at their first run, so I checked them with 11 planted defects in the log, the peer
copy and retention (omitted syncs, the wrong manifest copy, a lost flag). They found 9. One of the
other two was a real bug, found earlier by reading: after Open, the tail started at the restored
heartbeat's LSN while the next segment was named after the last entry, so a seek between the two
got no schema. Both now have a test of their own.

Each fuzz target ran for ten minutes on one core without a failure: `FuzzAppend` (434,000 inputs),
`FuzzOpen` (1,240,000) and `FuzzDecompress` (7,270,000).
