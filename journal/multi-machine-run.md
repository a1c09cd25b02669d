# The run on 21 machines

The run had to show that the promises hold where one machine cannot test them: under power loss, real partitions,
distance and clock skew, with 5,000 open transactions. It was made in two series. The first ran the fault schedule
three times and found one defect, but its scripts and records were lost before they were written up, so only the
notes below remain. All figures in [docs/multi-machine.md](../docs/multi-machine.md) are from the second series.

## First series: a relay paused after every TLS record

The first run had a p99 lag of about 0.1 s without faults. In the second, on a later commit, it was 1.7 to
3 s on every subscriber, and appliers kept moving between the relays because one was "more than 1.5s behind".

The relay had started to pause for at least 2 ms whenever a read reached the end of the publisher's WAL,
as stated in the last message that it had read. On a plain socket one read collects every waiting message. A
`tls.Conn` returns one record, and each message of a backlog was the end of the WAL when it was sent, so the
relay read at most 500 messages a second until the socket buffers were full. The single-machine
benchmarks connect to the publisher without TLS.

| Option | Verdict |
|---|---|
| Do not pause on TLS connections | Loses the CPU saving where it is deployed in practice |
| Compare the message's time with the clock | Fails under clock skew |
| Read until neither the TLS layer nor the socket has data | Taken: `netio.CoalescingReader` |

The first guess was the query for the synchronous standby's position, with 5,000 backends. It runs only
when the relay has reached that position, so it cannot sustain a backlog.

## First series: errors in the setup

- **First run: five reported violations**, all "the WAL has no PREPARE for the payment", for payments 1 to 5
  (the checker lists at most five of a kind). The coordinator started 3 s after the checker, which was still
  connecting to the distant subscribers. They did not recur once it started later.
- **First run: no commit after the failover.** The base backup had given the standby the primary's
  `synchronous_standby_names`, so the promoted server waited for a standby of its own.
- **Second run: the publisher did not restart** after its power loss, because the PID in `postmaster.pid`
  still existed. It stayed down for 400 s, until the standby was promoted, so the faults in between met no
  load. The checker found no violation, and the prepared transactions, by then 9 minutes old, survived.

## First series: the publisher's rate

With 5,000 connections and ordinary pages, opening them took 55 s and the page tables took 2.3 GB. With
`huge_pages = on` it took about 25 s. The rate stayed at 4,000 to 6,500 transactions a second: the backends
wait for hot dock rows, whose locks are held during the round trip to the synchronous standby.

## Second series: the publisher's rate

Six seconds at each number of connections, in transactions a second, without the 500 that the open ones commit:

| Connections | 16 | 32 | 64 | 128 | 256 |
|---|---|---|---|---|---|
| No open transactions | | 3,438 | 5,916 | 5,070 | 4,208 |
| 5,000 open | 1,206 | 2,329 | 3,084 | 3,257 | 3,413 |

The runs use 64 connections without open transactions and 128 with them. The publisher's cores were 30% to 60% idle, and
with `synchronous_commit = off` it committed 45,000 to 52,000 a second, so the bound is the commit latency. That setting
therefore builds the backlogs and gives the 40,000 txn/s case.

## Second series: errors in the setup

- **One run was abandoned after six minutes.** The servers came from `initdb --no-sync`, so three subscribers had no valid
  `PG_VERSION` after their power loss and could not start. The checker gave no result.
- **Run 1 had fewer than 5,000 open transactions for 4.5 minutes**, after the publisher's power loss. The generator's
  `connect_timeout = 2` expired on the busy server, which ended it at about 4,000 connections, again and again. A relay's
  power loss and the destroyed relay fell into that time, at 3,200 and 1,700 open transactions.
- **Run 1 had two load generators after the failover**, and one was still running during the first comparison of the
  subscribers, which therefore differed. With the publisher idle, 13 subscribers equalled their slices. The machine of
  warehouse 7 had failed for an unrelated reason in between, after the history was checked.

Run 2 repeated the schedule on a later commit, with another seed and with these errors removed. Neither run had a violation.

## Second series: stalls without a fault

In the first minute of run 1, billing lagged by 5.1 s and analytics by 2.1 s. The first guess was the applier's wait for
a unique value that moves between rows, but no applier logged anything. Run 2 had `log_checkpoints` and `log_lock_waits`.
Analytics stalled for 2.86 s, logged no lock wait, and at that moment ended a checkpoint with `write=53.679 s, sync=0.381 s,
total=56.920 s`, which leaves 2.86 s in neither phase. It was the first checkpoint since the 1,000 long PREPAREs, and PostgreSQL
writes and syncs a state file for each at the end of a checkpoint, under a lock that PREPARE and verdicts need. That cause is
inferred, not tested. The 2 s stall in the first third of the six-minute lag run may be the same, but that run logged no checkpoints.

Warehouse 2 lagged by 18 s across a partition of 12 s in run 2, and the other distant warehouses by 12.6 s. That was not explained.

## Second series: two versions of the applier

Median and range of three runs, on the same machines but 40 minutes apart and not alternated, so the differences are weak evidence.

| Measure | e16ce61 | 00dc085 |
|---|---|---|
| Catch-up of the slowest subscriber, txn/s | 68,600 (62,600 to 71,300) | 89,000 (68,200 to 102,700) |
| ... of the slowest distant warehouse | 193,000 (189,000 to 196,000) | 152,600 (143,100 to 190,400) |
| Built-in replication's slowest subscriber in those runs | 15,300 (14,400 to 16,200) | 15,400 (13,300 to 15,600) |
| Lag at 40,000 txn/s, near, p50, ms | 18.5 (15.8 to 20.3) | 21.8 (21.7 to 23.8) |
| ... p99 | 91.8 (67.1 to 156) | 136 (83 to 186) |
