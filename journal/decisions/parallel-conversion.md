# Converting rows in parallel, and only when they are needed

## Problem

One goroutine decoded all WAL and converted every value. Profiles of 10f5c061 showed it at a full core in each bulk load, while a publisher on the same 8 cores
wrote up to 2.2 times as fast. It also converted up to 16 MiB of each transaction's unpublished rows, which the commit discarded. Two sessions that loaded an
unpublished table for 10 s therefore delayed an unrelated subscriber by seconds. An earlier measurement found this (14 s), and `testbed bench relay` repeats it.

## Parallel conversion

Only the decoder knows a row's descriptor, because that depends on all earlier records. Entries must not depend on timing.

| Option | Result |
|---|---|
| The decoder queues rows, and waits for the workers at each commit, checkpoint and limit | Not built. Small transactions would gain nothing, the serial work would not overlap the conversion, and every decision that uses a buffer's size would need a barrier. |
| Buffer raw rows, and convert at the commit | Not built. A large transaction would delay all later commits by its conversion, and previews need converted rows. |
| **Convert each waiting batch ahead with predicted descriptors, and let the decoder check the prediction** | Chosen (`decode/ahead.go`). The serial code remains the definition of the output, so determinism needs no further argument. |

The prediction is the descriptor to which the decoder last resolved the file. The parser's goroutine carries TOAST chunks from one batch to the next, and the decoder
compares their bytes with its own. A batch is converted ahead only while an earlier one is undecoded, so a relay that keeps up runs as before.
Sixteen batches have at most 2 MiB of messages and 2 MiB of TOAST values each. Rows beyond that, and UPDATEs that leave a TOAST value unchanged, are converted serially.

## Deferred rows

A table can be published while its writer is open, so its rows cannot be dropped on arrival ([earlier options](unpublished-rows.md)).

| Option | Result |
|---|---|
| Keep raw tuples only in memory, and convert them at a checkpoint | Not built. The limit of 16 MiB would apply at a time that differs between relays. |
| Buffer whole tuples | Not built. After a restart, the descriptor lacks the layout of dropped columns and the missing values. |
| **Buffer each value as it is stored** | Chosen (`decode/deferred.go`). The descriptor suffices for the conversion. Composite types and `interval` need the catalog, and are converted at once. |

The limit counts the decompressed size. A PREPARE still converts its unpublished rows, because the log's format has no other form.

## Results

`testbed bench relay --scale 0.5` (`unpublished-load` at scale 1), 8 AMD EPYC cores, tmpfs, three alternating runs. The time includes the relay's start.

| Load | MB of WAL | Publisher, s | 10f5c061, s | Now, s | Multiple of the publisher's rate | CPU now, s | Share of the CPU roofline |
|---|---|---|---|---|---|---|---|
| COPY | 873 | 2.09 to 2.16 | 4.02 to 4.90 | 2.71 to 2.83 | 0.74 to 0.80 | 12.5 | 55% |
| 100 numerics | 616 | 2.34 to 2.67 | 2.58 to 2.76 | 1.11 to 1.23 | 2.03 to 2.26 | 8.0 | 85% |
| jsonb | 883 | 1.73 to 1.94 | 4.11 to 4.74 | 0.99 to 1.06 | 1.63 to 1.92 | 6.4 | 77% |
| pglz | 376 | 2.60 to 2.92 | 2.86 to 3.27 | 1.15 to 1.25 | 2.26 to 2.34 | 8.1 | 87% |

The roofline is the relay's CPU time divided by 8, although the walsender needs a part of those cores too. The relay's peak RSS rose from 116–122 to 149–168 MiB.
The highest lag behind the unpublished load fell from 3.0–8.9 s to 9–13 ms. A million freight transactions were decoded at 958,000 to 1,295,000 txn/s instead of
797,000 to 815,000, for 2% to 22% more CPU time, because a record that is converted ahead is parsed twice.

The lag at 2,000 txn/s did not change: p50 was 1.86 to 2.85 ms, and 1.74 to 2.80 ms without these changes. Both exceed the 1.32 to 1.38 ms of 10f5c061, measured on another machine.

Each change's own gain, as the median seconds of three runs at scale 0.25:

| Cumulative changes | COPY | Numerics | jsonb | pglz |
|---|---|---|---|---|
| Parallel conversion | 1.71 | 0.72 | 0.60 | 0.97 |
| Eight zstd encoders instead of four | 1.54 | 0.66 | 0.62 | 0.78 |
| Short pglz matches and JSON numbers without calls; buffered messages read in place | 1.50 | 0.65 | 0.62 | 0.76 |
| Not kept: S2 instead of zstd in `base/compression` | 1.48 | 0.49 | 0.50 | 0.48 |
| ... size of the change log, relative to zstd | 1.7x | 4.0x | 2.2x | 1.4x |

- zstd has half of the CPU time of all loads but jsonb. S2 would meet the target for jsonb, but would shorten the backlog that a disk holds by up to four times.
- The third row gains far less than the profiles suggested. It was kept because COPY and pglz were faster in each of the three pairs of runs, by 2% to 13% and 3% to 16%. Its two commits were not measured apart.
- **COPY missed the target of 2x.** S2 removes 45% of its CPU time and none of its elapsed time, so the limit is the decoder's goroutine, at 340 ns for a row of 110 bytes.
  That goroutine still parses each row's header, buffers the first 8 MiB of a transaction, spills and reads them, and buffers them again as blocks.
  Even at the CPU roofline COPY would reach only 1.4x with zstd.

## Runs of rows, and a faster codec

Two times the publisher's rate leaves 8.4 core-seconds for that COPY, so both the codec and the decoder's goroutine had to change.

Sampled blocks on one core of a busy machine, as the compressed size and the nanoseconds for each byte:

| Codec | COPY | Numerics | jsonb | pglz | Freight |
|---|---|---|---|---|---|
| zstd, fastest level | 44%; 6.6 | 8.1%; 3.3 | 7.9%; 1.9 | 32%; 5.3 | 17.5%; 5.0 |
| S2 | 75%; 0.9 | 32%; 0.4 | 17%; 0.5 | 44%; 2.7 | 34%; 0.7 |
| Huffman code alone | 66%; 1.3 | 37%; 2.2 | 61%; 1.4 | 51%; 1.4 | 59%; 1.5 |
| **S2, then a Huffman code** | 51%; 1.7 | 15%; 0.9 | 11%; 0.8 | 39%; 3.3 | 23%; 1.3 |

Row files and the blocks inside a long entry use the last codec. Blocks of whole entries keep zstd, because they decide how long a backlog a disk holds. A choice by the relay's load was
rejected, since every catch-up would then enlarge the log. A smaller zstd window gained nothing, and the library's converter from Snappy to zstd is deprecated.

`ingest-copy --scale 0.25` on a busy machine, whose elapsed times were useless:

| Cumulative changes | The relay's CPU time, s | The decoder's goroutine in one profile, s |
|---|---|---|
| Before (one run) | 7.4 | 1.49 |
| The faster codec | 5.5 (4.8 to 6.3) | |
| The rows of a multi-insert are buffered, moved and released as one run | 5.3 (4.7 to 5.3) | 1.30, of which 0.63 in system calls |
| A buffer may have a sixth of the budget. An eighth equaled the 8 MiB at which a transaction becomes large, so each spilled first. | 4.3 (3.6 to 5.0) | |
| The goroutine that compresses a block also writes it | 4.8 (3.8 to 5.0) | 0.59 |
| Not kept: 32 batches instead of 16 | no difference | |

On idle cores, the medians of three are now 1.7x for COPY, 2.6x for numerics, 2.1x for jsonb and 2.7x for pglz, and the logs are 1.15, 1.75, 1.36 and 1.19 times as large as with zstd.
COPY takes 1.44 s and 7.5 s of CPU, which is 65% of the roofline without the walsender. Its decoder's goroutine still copies the first 8 MiB of a transaction three times.
A lower threshold would avoid that, but would give a log of 500 GB up to 500,000 row files.

## Independent check

Three sessions ran COPYs of up to 120,000 rows with TOAST values, `jsonb`, enums and arrays, with savepoints, added columns, TRUNCATE, large UPDATEs, PREPAREs and an unpublished table.
One or both relays were killed 35 times in three runs and 13 GB of WAL. Both subscribers, one with a row filter and a column list, equaled their slices without a copy.

## Mistakes

- The first check of a TOAST value ignored a read error of the spill file and converted the row again. The output was right, but the test that fails each file operation noticed the lost error.
- Reading messages in place let a nested read overwrite the piece that was being visited. No test failed; `TestNestedReadKeepsPiece` now does.
