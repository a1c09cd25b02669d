# The decoder's buffers, spill files and checkpoints

## Problem

The decoder must hold 5,000 open transactions of several GB in all, one transaction of 10 GB, or
millions of subtransactions, inside a relay of 512 MiB. Restart time and the WAL pinned on the publisher
must not depend on the oldest open transaction, so a checkpoint has to cover all of them, and its cost
must not grow with their size.

## Options

Only the chosen options were built. The others were rejected by the arguments given here.

| Question | Chosen | Rejected |
|---|---|---|
| What is buffered | Finished log messages, converted when the record arrives | Raw tuples: they need every old descriptor at commit, and freight's WAL is 607 bytes a transaction against 227 of messages |
| Memory | Linked 2 KiB chunks that are reused: 64 MiB in all, 8 MiB for one buffer | A growing slice for each transaction: its spare capacity and its garbage are outside any budget |
| Files | One shared append-only file, two during compaction | A file for each transaction: 5,000 syncs for a checkpoint. Rotated segments: one slow transaction pins all of them. A block allocator: its map grows with the spilled bytes, and reuse must wait for a peer's copy |
| Finding a buffer's bytes | Each extent points to the previous one, on disk | A list of extents in memory and in each checkpoint: it grows with the spilled bytes |
| Aborted subtransactions | A 9-byte message marks each change of writer; COMMIT's list of subtransactions selects the runs | Truncating at ABORT: it needs an offset for every subtransaction |
| XID to transaction | Pages of 64 consecutive XIDs | A map entry for each XID: an insert and a delete for every short transaction |
| Memory at a checkpoint | Up to 4 KiB of a buffer is copied into it, and a larger one is spilled | Copying everything: up to 64 MiB each time. Spilling everything: a write and a read for every small open transaction |

TOAST chunks and unconfirmed speculative inserts use the same kind of buffer, so they are inside the
budget and the checkpoint too.

A file is compacted when it exceeds three times its live bytes plus the memory budget. The open
buffers then move to a new file, about 8 MiB for each call of `Feed`.

## Measurements

`BenchmarkScale`: one real INSERT record of 1,000 bytes, repeated under different XIDs, on a real disk. The
benchmark checks the order and the owner of every output row. One run each, one process each, on 32 cores
with a load average of 40 to 80 from other jobs.

| Scenario | Insert | First checkpoint | Next checkpoint | Checkpoint size | Commit | Peak RSS |
|---|---|---|---|---|---|---|
| 5,000 transactions, 1 GB | 1.9 s | 0.63 s | 5 ms | 0.40 MB | 0.7 s | 98 MiB |
| 5,000 transactions, 5 GB | 15.0 s | 2.5 s | 23 ms | 3.3 MB | 8.2 s | 152 MiB |
| One transaction, 1 GB | 0.73 s | 0.23 s | 7 ms | 0.22 MB | 0.35 s | 37 MiB |
| One transaction, 10 GB | 9.3 s | 2.3 s | 4 ms | 0.22 MB | 1.9 s | 37 MiB |
| 1,000,000 subtransactions, 1 GB | 1.2 s | 0.29 s | 34 ms | 2.2 MB | 0.3 s | 74 MiB |
| 5,000,000 subtransactions, 5 GB | 5.5 s | 1.8 s | 804 ms | 10.2 MB | 3.5 s | 218 MiB |

The first checkpoint syncs all that was spilled; in a relay, periodic checkpoints share that work on
another goroutine. An earlier run of the 10 GB case, under a higher load, took 21 s to insert. In the
run above it used 12.7 s of CPU, against 1.6 s for 1 GB. The 5 GB case of 5,000 transactions ran during
that higher load too. Its checkpoint is larger because more buffers happened to hold under 4 KiB in
memory; the bound is 4 KiB for each buffer.

## Limits

- Subtransactions of open transactions stay in memory: 9 bytes each, 2 in a checkpoint, and 8 more
  while the COMMIT record is processed. The measured RSS, with garbage and the benchmark's own copy of
  the record, grows by about 36 bytes each.
- Compaction moves one buffer in one step. A buffer of 10 GB stalls decoding for that long, but only
  after another 20 GB has been spilled and released.
- Spill files are checked when they are read, not at `Restore`, whose time would otherwise grow with them.
  Damage then surfaces as `ErrCorrupt` before the entry's End message.

## Tests

- Twelve seeds vary the feed size (from 1 byte), the budget, reconnects and restarts over a workload with
  every kind of change. The output must be identical, byte for byte. For that, the checkpoint includes the
  set of tables that the output has defined.
- At least 2,000 crash points: before every filesystem operation except a read, a copy of the disk loses or
  tears unsynced data at random, and the restored decoder must continue the same output.
- 150 runs fail one operation, and 300 flip a bit in a file, truncate it or remove it.
