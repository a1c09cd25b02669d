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

**A pipeline across cores was rejected at first,** because the decoder alone exceeded the target at the
median. Inside the relay, with the log's append on the same goroutine, it did not.

## Parsing on another goroutine

`Parse` checks and parses records into a batch, and `Decode` consumes batches in order. The decoder still has
no goroutine of its own: the relay runs the two halves concurrently, and `Feed` runs one after the other.

A real relay decoded 1,500,000 freight transactions (1% two-phase) from the page cache, at a raised priority
and a load average of 200 to 400 on 32 cores. The machine's speed drifted by 30% between series, so each row
compares only its own alternating runs, three or four of each. Times are from streaming to the log's end.

| Change | Before, s | After, s | Kept |
|---|---|---|---|
| Prefetch instructions in the checksum routine | 1.81 to 1.97 | 1.80 to 2.09 | no |
| Parse on the receiving goroutine | 1.99 to 2.13 | 1.89 to 1.95 | no: that goroutine became the limit |
| **Parse on its own goroutine** | 1.97 to 2.42 | 1.74 to 2.05 | yes |
| **Decode reads the batch's header once** | 1.42 to 1.55 | 1.41 to 1.55 | yes, for the parser's share of CPU: 21% to 13% |
| **A batch is cleared in bulk before reuse** | 1.41 to 1.55 | 1.19 to 1.45 | yes; 5% to 14% less CPU |
| Loading 256 records ahead of decoding them | 1.59 to 1.62 | 1.60 to 1.65 | no |
| Profile-guided optimization | 1.45 to 1.53 | 1.33 to 1.41 | no: a profile to maintain, and every package is recompiled for it |

- I expected the gain of the pipeline at once, but parsing doubled in cost when it moved. It stored into cache
  lines that the decoding core had just read, and the headers of two batches could share a line. The two rows
  after it remove those costs.
- I blamed cache misses on the WAL bytes twice. Neither way of fetching them early gained anything.

The decoding goroutine is still the limit, with 24% of the relay's CPU time; parsing and receiving have 11% and
10%. Its profile is flat, and 36% of it converts tuples. The next step would be to convert rows in parallel,
which needs the catalog at each row's LSN on other goroutines. It was not tried.

## Fuzzing

Each target ran for ten minutes on two workers and found no failure.

| Target | Input | Executions |
|---|---|---|
| `wal.FuzzReader` | Stream bytes whose first record is given a valid checksum | 4,060,768 |
| `decode.FuzzRecords` | Changes to the records of a real workload, which is decoded whole | 67,029 |
| `decode.FuzzCheckpoint` | A checkpoint body | 1,983,445 |

A first run of `FuzzRecords` managed 460 executions in two minutes. It was changed to skip the WAL of the
schema's creation and run with `-fuzzminimizetime 0`.

## After the decoder was split

`testbed bench catchup-1` and `lag`, three alternating runs each. The decoding time includes the relay's start and stop.

| | 59b1c9e | Split |
|---|---|---|
| 8 idle cores, the same 1.5 million transactions, txn/s | 710,728; 716,208; 745,406 | 706,770; 734,816; 757,653 |
| ... for each CPU second | 210,786; 215,080; 219,608 | 195,326; 205,372; 213,522 |
| 32 cores of a contended host, a million transactions, txn/s | 675,656; 826,502; 855,837 | 677,734; 789,590; 626,047 |
| ... seconds that the run's cores waited for the host | 203; 53; 41 | 76; 128; 215 |
| Publisher CPU on 8 cores, µs/txn; built-in replication needed 241 | 4.77 (3.86 to 4.87) | 4.61 (4.14 to 5.01) |
| Publisher CPU on 32 cores, µs/txn | 4.78; 3.90; 3.80 | 3.61; 3.55; 3.61 |

On idle cores the rates are equal, with 3% to 8% more CPU time. On 32 cores the median is 18% lower, and the slowest run of each commit is the one that
waited longest. Neither commit reaches 1,000,000 txn/s or 1/68 on these machines.

## Profile-guided optimization after all

The loss on 32 cores was first blamed on the host, and was real. On an idle one, 59b1c9e decoded 1.5 million transactions at 1,024,218, 973,737 and 1,062,219 txn/s, and
b71e115 at 871,238, 896,874 and 788,550. The total CPU time was nearly equal, but the decoding goroutine had 15% more samples, spread over the calls that isolate
unpublished tables and over those between the decoder's parts.

With a profile (`scripts/update-profile`), three alternating runs took 1.66, 1.72 and 1.79 s instead of 2.01, 1.81 and 1.94. The applier's rate did not change
(173,321 against 173,877 txn/s). The profile has 62 kB. Tests build without it, since it recompiles every package; the fault campaigns and benchmarks use it.
