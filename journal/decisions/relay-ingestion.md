# Receiving WAL and serving streams

## Problem

The relay must put 1,000,000 transactions a second into the log when it is behind, add no delay when it
is not, and never hold up the publisher.

## Design

- **The replication socket is read directly.** One goroutine fills buffers of up to 256 KiB with whatever
  has arrived, a second parses them and a third decodes them. No timer is on the data path unless the
  publisher flushes several hundred times a second; see "Coalescing".
- **The stream uses no slot and reports no flush position.** The slot is advanced by SQL to the last
  checkpoint. A walsender that is told a lower flush position blocks a fast shutdown.
- **Heartbeats come from the log**, every 20 ms while WAL moves. Generating them for each stream would have
  needed each stream to track the oldest unresolved PREPARE.
- **A stream upgrades its HTTP connection**, so a frame is one write and the client sets a deadline on each
  read. A deadline on the whole response cannot tell backpressure from silence.

## First measurements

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

## Catch-up

The relay starts before 1,500,000 freight transactions and is stopped when it has them, so the rate includes
the start and the last sync. Five alternating runs at a raised priority, load average 250 to 290 on 32 cores:

| Version | txn/s | CPU, s | Page faults | Peak RSS, MiB | Start to streaming, ms |
|---|---|---|---|---|---|
| First | 652,000 to 686,000 | 5.9 to 6.3 | 35,000 to 36,000 | 150 to 154 | 68 to 100 |
| Current | 890,000 to 940,000 | 6.0 to 6.4 | 12,000 to 13,000 | 58 to 60 | 56 to 68 |

**On that machine the target is still missed.** The steps are in `decode-speed.md` and `change-log-format.md`.
One more: the wait for the first poll of the publisher used the doubling retry delay, from 20 ms. It is now
2 ms. Page faults were cut because 375,000 transactions had cost 5.5 µs each on an idle, freshly started
virtual machine, against 4 µs here. That first-touch faults explain the difference is a guess.

## Coalescing

With 14 streams at the log's end and 25,000 txn/s, the relay used 24 to 35 µs of CPU for each transaction, six
or more times its cost during catch-up. I expected the streams to be the cause, but with none it used 18 to
22 µs: every flush of the publisher woke the receiver, the decoder and the runtime's threads. So reads are
limited at the source, which also gives every stream one write for each read.

The limit is a token bucket of 16 reads. It counts only reads that reach the end of the publisher's WAL, so it
never slows a catch-up. The interval is 250 µs for each stream, from 2 ms to 10 ms; under sustained load a
change waits half of that on average. The applier submits at most every 4 ms under load in any case.

Runs of 3 s at 25,000 txn/s from 64 connections, with clients that discard their stream; same machine:

| Streams | Before, µs/txn | After, µs/txn | Interval |
|---|---|---|---|
| 0 (one run) | 17.8 | 11.4 | 2 ms |
| 1 (one run) | 18.8 | 12.2 | 2 ms |
| 14 (three runs) | 23.7 to 26.3 | 13.9 to 14.7 | 3.5 ms |
| 100 (one run) | 100.1 | 29.1 | 10 ms |

Each option with 14 streams, against the runs that alternated with it:

| Option | Without, µs/txn | With, µs/txn | Kept |
|---|---|---|---|
| **A sleep, at an interval of 2 ms** (one run) | 23.6 | 20.7 | yes |
| **`SO_RCVLOWAT` during the sleep** | 17.7 to 18.2 | 14.9 to 15.4 | yes |
| An interval of 4 ms instead of 2 ms | 18.2 to 19.0 | 13.7 to 14.0 | as the interval for each stream |
| Socket calls that bypass the Go scheduler | 14.9 to 15.4 | 13.8 to 14.8 | no: unsafe code for 5% |
| `GOMAXPROCS=4` (one run) | 18.7 | 19.4 | no |

A plain sleep gains little, because the runtime's poller still wakes for each packet. **The aim of a cut by
several times is missed for 14 streams.** Without streams, 42% of what remains is the runtime's scheduler and
monitor threads, and 17% is compression.

`BenchmarkLatency` gives a median of 0.3 ms from a commit to the stream, with 10 ms between commits. A client
that commits again as soon as it receives its change exhausts the bucket, and then sees 1.8 ms.

A stream that reads files costs 0.42 µs for each transaction of the log if it receives all tables (2,160,000
txn/s), and 0.31 µs for one warehouse (3,020,000 txn/s); one run of each.

### Light load

The token bucket also delayed changes at 2,000 txn/s, where saving wake-ups matters little. The limit now applies only while the
publisher sends over 4,000 messages a second, or over 50,000 divided by the number of streams. Messages are counted instead of
reads, because a pause does not change their rate. The thresholds were not tuned.

`BenchmarkLightLoad`, from the commit timestamp to one stream, three alternating runs at a load average of 250:

| | p50, ms | Relay, cores |
|---|---|---|
| Token bucket | 1.51 to 1.57 | 0.23 to 0.27 |
| Message rate | 0.77 to 1.03 | 0.25 to 0.28 |

## Failures

- **One slow checkpoint postponed the next for minutes.** The interval was 50 times the decoder's pause, without
  a limit. With the race detector, a large catalog took 0.3 to 0.8 s, and on an overloaded machine
  `TestFailoverNeedsPageFromBeforeCheckpoint` saw no checkpoint for two minutes. The interval is now at most 20 s.
- **A paused relay delayed a fast shutdown** until the server's `wal_sender_timeout`, which may be 0. The
  relay now sets that to 5 s on its own connection (`TestPausedRelayDoesNotBlockShutdown`).
- **`resync` failed just after a restart of the publisher**, on a control connection that had died unnoticed.
  An operation is now repeated once on a new connection.
- **Storing positions is a feedback loop.** The write produces WAL, which advances every slot, which is
  stored. Advances below 256 KiB are therefore written once a second instead of four times.
  [A later change](idle-cost.md) ended the loop.
- **A lost applier kept retrying** while its relay had no log, because that refusal came first. It showed
  when the fallback checkpoints were removed to check that their test can fail. The slot is now checked first.

## Fuzzing

Each target ran for ten minutes on one worker, without a failure: `FuzzReceive` (frames, 2.6 million
executions), `FuzzWALStream` (0.8 million), `FuzzParseHistory` (2.9 million) and `FuzzRowWriter` (COPY
output, 1.9 million).
