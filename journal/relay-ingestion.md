# Receiving WAL and serving streams

## Problem

The relay must put 1,000,000 transactions a second into the log when it is behind, add no delay when it
is not, and never hold up the publisher.

## Design

- **The replication socket is read directly.** One goroutine fills buffers of up to 512 KiB with whatever
  has arrived, so batches grow with the backlog and no timer is on the data path.
- **The stream uses no slot and reports no flush position.** The slot is advanced by SQL to the last
  checkpoint. A walsender that is told a lower flush position blocks a fast shutdown.
- **Heartbeats come from the log**, every 20 ms while WAL moves. Generating them for each stream would have
  needed each stream to track the oldest unresolved PREPARE.
- **A stream upgrades its HTTP connection**, so a frame is one write and the client sets a deadline on each
  read. A deadline on the whole response cannot tell backpressure from silence.

## Measurements

`BenchmarkIngest` restarts a real relay before 2,000,000 freight transactions (1% two-phase, 547 bytes of
WAL each, in the page cache). It ends when the log holds them, without the last sync. The machine has 32
cores that other jobs used.

| Load average | Runs | txn/s | Receiving alone, txn/s | CPU per txn | Peak RSS | Start to streaming |
|---|---|---|---|---|---|---|
| 43 | 5 | 651,000 to 736,000 | 2,430,000 to 3,990,000 | 4.6 to 5.0 µs | 150 to 154 MiB | 76 to 89 ms |
| 75 | 8 | 262,000 to 663,000 | 2,440,000 to 2,880,000 | 4.0 to 5.4 µs | 150 to 173 MiB | 69 to 101 ms |

**These runs miss the target.** In a profile, compression takes 48% of the CPU time on up to four cores,
the decoding goroutine 28.5% and receiving 7%. At 4.7 µs in total that is 1.3 µs of decoding, so that one
goroutine is the limit, and 99% of it is inside the decoder (see `decode-speed.md`, which measures 1,350,000
txn/s for the decoder alone). The socket has a margin of more than 3x.

## Failures

- **A paused relay delayed a fast shutdown** until the server's `wal_sender_timeout`, which may be 0. The
  relay now sets that to 5 s on its own connection (`TestPausedRelayDoesNotBlockShutdown`).
- **`resync` failed just after a restart of the publisher**, on a control connection that had died unnoticed.
  An operation is now repeated once on a new connection.
- **Storing positions is a feedback loop.** The write produces WAL, which advances every slot, which is
  stored. Advances below 256 KiB are therefore written once a second instead of four times. An idle
  publisher still gets that write, and one from each relay every two seconds.
- **A lost applier kept retrying** while its relay had no log, because that refusal came first. It showed
  when the fallback checkpoints were removed to check that their test can fail. The slot is now checked first.

## Fuzzing

Each target ran for ten minutes on one worker, without a failure: `FuzzReceive` (frames, 2.6 million
executions), `FuzzWALStream` (0.8 million), `FuzzParseHistory` (2.9 million) and `FuzzRowWriter` (COPY
output, 1.9 million).
