# Decoding speed

## Problem

The target is 1,000,000 freight transactions a second from WAL bytes to log messages, with no allocation
for a row or a transaction. That is 1 µs for about 6 records, 600 bytes of WAL and 2.4 rows.

## Design

- A record that lies within one page and one stream message is parsed in place. Only the others are copied.
- A row is converted once, into a scratch message, copied to its transaction's chunks, and copied to the output.
- Transactions, chunks and XID pages are reused. A GID is appended to its message as bytes.
- A transaction without subtransactions or spilled bytes is released without parsing its messages.

`BenchmarkFreight` records 320,000 pgbench transactions (5% two-phase) on PostgreSQL 18 and decodes them on
one core in messages of 128 KiB. The first version did 908,000 txn/s (552 MB/s) at a load average of 21,
with 206 allocations for the whole run. Its profile: checksums 23%, other framing 18%, tuple conversion 24%,
release 6%.

## Options

On the shared machine, three runs of one binary ranged from 672,000 to 940,000 txn/s, which hid any gain.
So the variants were switched inside one process and alternated 25 times, on 96,000 transactions (72 MB,
556,000 records), at a load average near 60 on 32 cores. "Least disturbed" adds up the shortest time of
each 128 KiB message.

| Variant, txn/s | Worst | Median | Best | Least disturbed |
|---|---|---|---|---|
| First version | 796,000 | 1,157,000 | 1,409,000 | 1,498,000 |
| **Checksum in one assembly routine** | 860,000 | 1,348,000 | 1,629,000 | 1,708,000 |
| Copies and byte swaps inlined, without the converter call | 725,000 | 1,148,000 | 1,526,000 | 1,578,000 |
| Both | 903,000 | 1,307,000 | 1,668,000 | 1,778,000 |
| Bound: framing and checksums only | 3,067,000 | 4,757,000 | 5,285,000 | 5,596,000 |
| Bound: one CRC-32C over the raw bytes | 7,115,000 | 9,511,000 | 11,309,000 | 12,533,000 |

**The checksum routine is kept: +14% to +16%.** A record's checksum covers its body and then its header,
which takes two calls of `hash/crc32`. Their dispatch and alignment cost more than the few CRC instructions
that a short record needs. Other architectures and records from 1,024 bytes still use that package.

**Inlined conversions are not kept:** +5% when least disturbed and nothing at the median, for a second
implementation of the commonest types.

**A pipeline across cores was not built.** One core exceeds the target at the median, and is at 30% of the
framing bound. Moving framing to another core could therefore gain at most 1.4x, less the handoff, and would
put goroutines into a deterministic state machine. Compression and writes already run on other goroutines,
in the change log. The worst runs, with two runnable threads for each core, miss the target.

## Fuzzing

Each target ran for ten minutes on two workers and found no failure.

| Target | Input | Executions |
|---|---|---|
| `wal.FuzzReader` | Stream bytes whose first record is given a valid checksum | 4,060,768 |
| `decode.FuzzRecords` | Changes to the records of a real workload, which is decoded whole | 67,029 |
| `decode.FuzzCheckpoint` | A checkpoint body | 1,983,445 |

A first run of `FuzzRecords` managed 460 executions in two minutes. It was changed to skip the WAL of the
schema's creation and run with `-fuzzminimizetime 0`.
