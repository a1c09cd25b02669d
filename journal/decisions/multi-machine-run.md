# The run on 21 machines

The run had to show that the promises hold where one machine cannot test them: under power loss, real partitions,
distance and clock skew, with 5,000 open transactions. It was made in two series. The first ran the fault schedule
three times and found one defect, but its scripts and records were lost before they were written up, so only the
notes below remain. The [figures](#second-series-figures) are from the second series, and describe release 0.1.0.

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

## Second series: figures

These figures come from 21 virtual machines: a publisher with a synchronous standby, two relays, the coordinator and the
14 subscribers of `freight`, three of them 80 ms away.

The network is tunnelled, which costs CPU time and gives a round trip of about 3 ms within the site. Processor speeds vary by up
to a factor of 2 between machines and over time, so compare only the figures of one row. "Built-in" is PostgreSQL 18's logical
replication with `two_phase = true, binary = true`, on the same servers. A cell with a range is the median of three runs.

### Catch-up

All 14 subscribers apply a backlog of 600,000 transactions at once, 1% of them two-phase.

| Catch-up, txn/s | pgfanout | Built-in | Ratio |
|---|---|---|---|
| Slowest subscriber | 89,000 (68,200 to 102,700) | 15,400 (13,300 to 15,600) | 5.8x |
| Slowest distant warehouse | 152,600 (143,100 to 190,400) | 17,500 (17,000 to 20,900) | 8.7x |

### Lag

Each figure is that of the slowest subscriber in its group, with 1% two-phase transactions. The lag of a distant warehouse
includes 40 to 120 ms for the query that observes it from the main site.

| Load | Measure | pgfanout | Built-in |
|---|---|---|---|
| The highest rate of 64 connections | Committed, txn/s | 7,903 (7,051 to 8,171) | 4,166 (3,912 to 4,248) |
| | Near, p50, ms | 10.5 (9.1 to 12.3) | 4.1 (4.0 to 5.7) |
| | Near, p99, ms | 31.3 (21.7 to 42.7) | 35.5 (10.4 to 251) |
| | Distant, p99, ms | 182 (170 to 195) | 193 (188 to 196) |
| | Publisher CPU for replication, µs/txn | 35.8 (35.0 to 40.2) | 513 (503 to 536) |
| 40,000 txn/s offered, `synchronous_commit = off` | Committed, txn/s | 39,957 (39,937 to 39,957) | 10,743 (9,402 to 10,891) |
| | Near, p50, ms | 18.5 (15.8 to 20.3) | 1,100 (403 to 1,840) |
| | Near, p99, ms | 91.8 (67.1 to 156) | 2,599 (1,238 to 6,021) |
| | Distant, p99, ms | 201 (175 to 203) | 974 (842 to 1,791) |
| | Publisher CPU for replication, µs/txn | 6.2 (5.6 to 6.3) | 317 (317 to 334) |

Each run measures 12 s. With a synchronous standby, commit latency bounds this publisher's rate, because the locks of hot rows are
held for the round trip. At that rate built-in replication has the lower median lag, and halves the rate: its 14 walsenders take 2.2 of
the publisher's 8 cores. At 40,000 txn/s pgfanout holds the rate, but **misses its p99 target of 50 ms**. Three more runs of that
case at commit 00dc085 were worse: p50 21.8 ms (21.7 to 23.8) and p99 136 ms (83 to 186) near, and p99 240 ms (234 to 264) distant.

With 5,000 open transactions, 1,000 PREPAREs that are held for five minutes, and the highest rate of 128 connections, in one
run each:

| Measure | pgfanout, for 360 s | Built-in, for 75 s |
|---|---|---|
| Committed, txn/s, besides 500 of the open transactions | 3,482 | 2,461 |
| Near, p50 in each third, ms | 14.0, 11.9, 8.7 | 4.5, 4.3, 4.1 |
| Near, p99 in each third, ms | **1,047**, 37.2, 37.4 | 248, 14.0, 11.2 |
| Distant, p99 in each third, ms | 184, 175, 172 | 268, 163, 194 |
| Publisher CPU for replication, µs/txn | 97 | 710 |
| Peak RSS of a relay, MiB | 134 | |

The lag does not grow. The p99 target of 100 ms is **missed in the first third**, which has a stall of up to 2 s whose cause is not known.

### Faults

One schedule of 29 faults ran twice, for 20 to 21 minutes. The history checker found
**no violation** on any of the 14 subscribers, and no subscription stopped or needed a new copy. The load was the highest rate of 128
connections, 5,000 open transactions, 1,000 PREPAREs held for five minutes, five payments a second with verdicts after two
to five minutes, and the checker's own transactions.

| Evidence | Run 1, commit 2095406 | Run 2, commit 49b1577 |
|---|---|---|
| Checker's transactions: committed; rolled back; prepared | 238,293; 26,422; 26,565 | 219,300; 24,374; 24,395 |
| Payments of the coordinator | 5,440 | 5,207 |
| Reader snapshots | 4,592,263 | 3,709,405 |
| Commits and verdicts checked in the subscribers' WAL | 1,371,557 and 259,862 | 1,267,143 and 239,144 |
| Subscribers that equal their `freight` slices afterwards | 13; one machine failed before the comparison | 14 |
| The payments on analytics equal the ledger | yes | yes |
| Highest sampled RSS of a relay, MiB | 181 | 184 |

Each cell is run 1 / run 2. It covers the commits from 1 s before the fault until 10 s after its end; the publisher's power loss counts as
12 s and the failover as 14 s. The duration of a power loss is the time until the processes are started. The 29th fault is another power loss
of a relay, with a p99 of 2.67 / 1.97 s.

| Fault | Duration, s | Committed, txn/s | p99 lag of the slowest subscriber, s | ... of the median subscriber, s |
|---|---|---|---|---|
| None, first minute |  | 3,630 / 3,680 | 4.86 / 2.34 | 0.09 / 0.06 |
| Power loss: analytics | 5 | 3,010 / 3,190 | 15.49 / 10.74 | 0.10 / 0.06 |
| ... a near warehouse | 5 | 3,350 / 3,480 | 7.69 / 7.82 | 0.11 / 0.05 |
| ... a distant warehouse | 5 | 3,070 / 3,560 | 8.66 / 8.04 | 0.06 / 0.07 |
| ... a relay with 7 appliers | 10 | 2,880 / 3,410 | 2.16 / 1.94 | 1.60 / 0.91 |
| ... a relay with 14 | 10 | 2,930 / 3,080 | 2.17 / 2.03 | 1.77 / 1.62 |
| ... the coordinator and ledger | 5 | 2,470 / 3,240 | 0.22 / 0.39 | 0.07 / 0.07 |
| ... the standby | 2 | 1,100 / 690 | 0.23 / 0.21 | 0.14 / 0.05 |
| ... the publisher | 2 to 3 | 500 / 1,570 | 0.28 / 0.24 | 0.15 / 0.07 |
| Two-way partition: a relay from all | 12 | 2,820 / 2,820 | 2.20 / 2.02 | 1.75 / 1.59 |
| ... relay from relay | 12 | 2,630 / 3,340 | 1.03 / 0.36 | 0.11 / 0.08 |
| ... the distant site from both relays | 12 | 2,560 / 1,910 | 12.89 / 18.01 | 0.10 / 0.07 |
| ... publisher from standby | 8 | 1,160 / 1,000 | 0.38 / 0.25 | 0.08 / 0.06 |
| One-way partition: publisher to a relay | 12 | 3,230 / 3,160 | 2.63 / 2.27 | 2.08 / 1.88 |
| ... subscribers to a relay | 12 | 2,030 / 2,640 | 2.28 / 1.98 | 1.81 / 1.58 |
| ... both relays to analytics | 12 | 2,340 / 2,290 | 13.32 / 12.75 | 0.07 / 0.09 |
| Pause: a relay | 12 | 2,410 / 2,680 | 2.88 / 1.89 | 1.90 / 1.53 |
| ... analytics | 10 | 2,970 / 2,350 | 10.05 / 10.18 | 0.09 / 0.06 |
| ... the coordinator and ledger | 10 | 2,210 / 2,570 | 0.47 / 0.26 | 0.10 / 0.07 |
| ... the publisher | 5 | 1,940 / 2,470 | 0.55 / 0.28 | 0.37 / 0.12 |
| Slow disk: a relay, 20 IOPS and 1 MiB/s | 20 | 3,740 / 3,570 | 0.33 / 0.26 | 0.07 / 0.06 |
| ... analytics, 100 IOPS and 5 MiB/s | 15 | 3,380 / 3,600 | 13.26 / 13.50 | 0.07 / 0.05 |
| ... the publisher, 500 IOPS and 10 MiB/s | 15 | 1,730 / 1,640 | 0.93 / 0.19 | 0.09 / 0.05 |
| Clock skew: both relays and three subscribers, ±1 h | 15 | 3,300 / 3,110 | 0.20 / 0.26 | 0.05 / 0.07 |
| ... the publisher, +10 min | 15 | 2,760 / 3,360 | 1.17 / 0.36 | 0.64 / 0.21 |
| A relay is destroyed and replaced by an empty machine | 47 | 2,230 / 3,270 | 2.63 / 1.61 | 1.37 / 1.19 |
| Power loss of its peer, so that the rebuilt relay serves all | 5 | 2,550 / 2,010 | 2.18 / 1.99 | 1.83 / 1.66 |
| Publisher failover: power loss, promotion after 3 to 4 s |  | 2,220 / 2,700 | 0.81 / 0.57 | 0.69 / 0.41 |
| Power loss of a relay after the failover | 5 | 2,620 / 2,760 | 2.56 / 1.94 | 1.86 / 1.61 |

- Losing a relay in any way costs 1.6 to 2.9 s at p99. The empty relay copied about 100 MB from its peer and received WAL 3 s after its start.
- A subscriber's fault delays that subscriber alone, for the outage, its crash recovery and its catch-up.
- Lag counts from a commit's acknowledgement, so it omits the time in which the publisher commits nothing: while it or its synchronous standby is
  unavailable. That was about 7 and 5 s in the failovers. The highest lag across a failover was 5.0 / 3.9 s.
- The first row has stalls without a fault, on analytics and billing. In run 2, analytics stalled for 2.9 s at the end of its checkpoint,
  probably while PostgreSQL wrote the state files of the long prepared transactions.
- After a publisher's power loss, the load takes about a minute to reopen its transactions. In run 1 it then held fewer than 5,000 until after the relay was replaced.
- The promoted server has no standby.

### Slots

The publisher commits 10,000 txn/s with `synchronous_commit = off`, 1% two-phase. The slots are divided evenly between the two
relays. The 86 additional subscribers are servers on the nine near warehouses' machines, each with that warehouse's slice.

| Measure | 14 slots | 100 slots |
|---|---|---|
| Publisher CPU for both relays, cores | 0.21 (0.20 to 0.22) | 0.18 (0.16 to 0.18) |
| Publisher processes for both relays | 8 | 8 |
| CPU of the busier relay, cores | 0.38 (0.38 to 0.42) | 0.72 (0.70 to 0.73) |
| Peak RSS of a relay, MiB | 85 | 117 |
| Lag of the near subscribers, p50, ms | 10.8 (10.7 to 11.0) | 18.0 (17.7 to 18.4) |
| ... p99, ms | 20.5 (18.4 to 20.7) | 123 (98 to 787) |

An added slot costs the publisher nothing measurable. With the other relay stopped, one relay served all 100 slots with
0.97 cores and 114 MiB, in a single run. At 100 slots, 10 or 11 subscribers share the four cores and the disk of each near
warehouse's machine, so that lag is not the relay's alone.

### Method

| Machines | Cores each | Run |
|---|---|---|
| 2 | 8 | The publisher and its standby |
| 2 | 4 | A relay |
| 1 | 1 | The coordinator and its ledger |
| 1 | 8 | Analytics and its applier |
| 10 | 4 | Billing or a near warehouse, and its applier |
| 3 | 4 | Warehouse 2, 6 or 12 and its applier: a round trip of 80 ms, and 50 Mbit/s for all three together |
| 2 | 4 and 8 | The load generator; the history checker and the lag probe |

Each machine has AMD EPYC cores, 4 GiB of memory for each core and a virtual disk with ext4. The network's MTU is 60,000 bytes.
Every server is PostgreSQL 18 with `fsync = on` and `checkpoint_timeout = 60s`. The publisher has `shared_buffers = 4GB` in huge pages and
`max_connections = 5600`, and the subscribers `shared_buffers = 2GB`. pgfanout has its default settings and one topology file,
and each machine runs `pgfanout up --machine NAME`. All replication and the coordinator's connections to the publisher use TLS;
the load generator and the checker do not.

- Catch-up was measured at commit 00dc085, and lag and slots at e16ce61, with the methods of the benchmark. The relays
  decode a backlog before the timed catch-up, and built-in replication during it. pgfanout's subscribers equalled their slices after
  the catch-up and lag runs; those of built-in replication and of the slot runs were not compared.
- The relays also run while built-in replication is measured. pgfanout sends a commit only after the standby has flushed it;
  built-in replication was not configured to wait for that.
- A power loss kills the machine's processes without closing their connections, and discards their unsynced writes.
  For that, the fault runs keep all data on a loop device of 8 GiB.

The testbed injects no faults on other machines, so the hosting environment did. The load and the measurements were:

```sh
# Twice, for 5,000 open transactions:
testbed load --publisher "$PUBLISHER" --open 2500 --connections 1 --rate 1 --two-phase-share 0
testbed load --publisher "$PUBLISHER" --connections 128 --verdict-delay 5m --max-delayed 1000
testbed lag --publisher "$PUBLISHER" --subscriber "$ANALYTICS" ...

# In the fault runs, instead of the lag probe:
testbed faults record --publisher "$PUBLISHER" --subscriber "analytics,history_all,payments:$ANALYTICS" ... \
    --rate 300 --duration 21m --coordinator-history payments.jsonl --output-directory record
coordinator --publisher "$PUBLISHER" --ledger "$LEDGER" --data-directory coordinator --history payments.jsonl \
    --rate 5 --verdict-delay 2m --verdict-delay-jitter 3m --max-in-doubt 2000 --min-order-age 101000 --max-order-age 200000
```

## The whole peak in the production setup

The question: do 14 subscribers on separate machines follow 40,000 txn/s with 5,000 open transactions and 5,000 in doubt, when an ordinary role owns their tables?
How fast do they drain a backlog, where does that time go, and does the history checker find a violation when machines fail at that rate?
One machine cannot answer that: the subscribers would compete for its cores and its disk, and it has neither a power loss nor a network delay.

[Where the time goes](../where-the-time-goes.md) has the results of the backlogs.

### Method

| Machines | Cores each | Run |
|---|---|---|
| 1 | 8 | The publisher, and the load while it records |
| 1 | 8 | The proxy of the [paced release](paced-peak.md), the lag probes and the history checker |
| 2 | 4 | A relay |
| 3 | 8 | Billing or one of two copies of analytics, and its applier |
| 1 | 4 | The standby applier of the first copy of analytics |
| 12 | 4 | A warehouse and its applier |

With 5,000 open and 5,000 prepared transactions, the publisher committed 7,800 a second in the first run and 20,200 in the second, and in the first its backends waited mostly for `ProcArrayLock`. Neither `REPEATABLE READ`, which takes fewer snapshots, nor 6 or 32 connections instead of 12
changed that by more than a fifth, at 58% steal. The WAL was therefore recorded, with `synchronous_commit = off`, without autovacuum and without a standby. The subscribers prepared 5,000 transactions first, and the load replaced one of them after every
1,200 commits, so that each stays in doubt for 150 s at the peak. A temporary program did that with the packages `load` and `pace`, and sampled each machine. It was not kept.

**The history checker can check a recording.** `testbed faults record --features '' --rate 60 --catch-up-timeout 40m` commits its transactions during the recording, and its readers continue through the release.
Its times then cannot show a PREPARE that arrives late, because each verdict precedes the release. Its readers and its scan of the WAL take up to a core on each subscriber.

Copies of all data directories, the publisher's included, let one recording serve three releases: with faults, as a backlog, and at 40,000 txn/s. After each, the GIDs of billing and analytics were compared with the publisher's,
the verdicts were delivered, and `testbed compare` checked every slice.

The subscribers run PostgreSQL 18 with `fsync`, `archive_mode`, default autovacuum and tables of an ordinary role. They have 4 GB of shared buffers (the warehouses 2 GB), preallocated WAL and a `vm.dirty_background_bytes` of 64 MiB.
Without faults, a checkpoint of 162 s starts after 7 s. With faults, `max_wal_size` is 3 GB, and the data is on a loop device that can drop unsynced writes, whose flush takes 0.3 to 0.6 ms instead of 0.1 to 0.2.
The publisher's data is not on such a device, so its power loss is only a crash. The appliers use TLS, and the round trip is 3 ms.

### First run, 2370f36a

**The peak was not held.** The hosts withheld up to 58% of the machines' CPU time.

| Subscriber at 40,000 txn/s, for 155 s | Steal | p50 | p99 | p99.9 |
|---|---|---|---|---|
| Ten warehouses | 2% to 26% | 8 to 28 ms | 686 to 729 ms | 902 to 963 ms |
| Warehouse 2; warehouse 6 | 20%; 52% | 20; 113 ms | 1.6; 3.3 s | 1.9; 3.8 s |
| Billing | 20% | 18 s | 46 s | 46 s |
| Analytics, second copy | 26% | 86 s | 89 s | 89 s |
| ... in its first 28 s | 1% to 3% | 42 ms | 370 ms | |
| Analytics, first copy | 46% | 171 s | 255 s | 256 s |

The warehouses share their p99: it is from 12 s in which the proxy's machine had over 50% steal. In the first 72 s, eleven of them had a p99 of 45 to 134 ms.

The first guess for the steal was that the hosts are slow to wake a halted CPU, because a busy loop had seen only 1%. Loops of the lowest priority on all cores then lowered the steal from 41% to 13%, but the rate stayed at 13,700 txn/s against 15,000.
The second guess was that slow flushes select groups of PREPAREs, which wake more backends. They do, but at equal steal the rate with groups was only about a tenth lower.

The checker found **no violation** in 4,544,696 snapshots, 201,376 commits and 30,285 verdicts, and all 15 subscribers equalled their slices after each release. An error in a script made the faults longer than planned,
because nothing restarted after a power loss until the end. The partition of the second relay therefore left no relay for 8 s, and the publisher was down for three minutes.

| Fault | Result |
|---|---|
| Power loss of the relay that served most appliers | Each replaced its stream in 18 to 75 ms. The highest lag of eleven warehouses was 0.38 to 0.74 s, and of one 1.26 s |
| The active applier's machine is partitioned | The standby took over after 5.6 s, and commits paused for 6.8 s. The preceding kill had hit the standby |
| Power loss of analytics | Its recovery took 23 s. 7 s of that were the checkpoint that wrote the state files of 1,752 prepared transactions |

One comparison of the GIDs differed on billing, by 5, because it ran while the verdicts were being delivered. The other two preceded the verdicts, and were equal.

### Second run, 77e1f2f5

The run started 26 machines, measured their steal for 30 s, and kept 20, so these machines are better than average. The selection held only in part: two warehouses later had 42%.
3bcfba67 made the first copies and one further release of the backlog. The checker offered 120 transactions a second, and was paused during that release. The recording has 7.1 million commits, 0.4% of them the checker's.

**One analytics server follows the peak, but only five warehouses meet the lag targets.**

| Subscriber at 40,000 txn/s, for 177 s | Steal | p50, ms | p99 | p99.9 |
|---|---|---|---|---|
| Warehouses 2, 4, 6, 8 and 12 | 1% to 11% | 7 to 10 | 36 to 49 | 121 to 146 |
| Warehouses 7; 9; 11; 3 | 16%; 6%; 36%; 17% | 10; 7; 24; 10 | 64; 80; 167; 291 | 137; 196; 281; 440 |
| Warehouses 10; 5 | 42% | 24; 35 | 1,954; 4,246 | 2,211; 4,612 |
| Warehouse 1, the largest | 15% | 20 | 966 | 1,153 |
| Billing | 7% | 530 | 5,576 | 5,747 |
| Analytics, second copy | 1% | 28 | 997 | 1,182 |
| ... without the 13 s around its failed batch | | 27 | 130 | 275 |
| Analytics, first copy | 17% | 1,133 | 19,454 | 19,504 |

The relays and the proxy had 7% to 8% steal. Two causes of the tail are not the hosts':

- Billing fell behind by 2.4, 5.8 and 4.9 s during its three autovacuums, in which PREPAREs waited for `ProcArrayLock`.
- One batch failed with a duplicate key in the checker's table `account`, at the same LSN on billing and both analytics servers. Its replay succeeded, but the lag reached 1.2 s.
  The samples show the queries of a new session and new connections in that time. How much of it is due to the 5,000 prepared transactions was not measured.

Each fault ended before the next began. The checker found **no violation** in 2,640,718 snapshots, 257,302 commits and 34,848 verdicts. After each of the four releases, billing and analytics had the publisher's 5,000 GIDs,
and all 15 subscribers equalled their slices. Analytics had 11% steal, the relays 7% and 1%, and the warehouses 2% to 32%.

| Fault | Result |
|---|---|
| Power loss of the relay that served the appliers, for 5 s | The warehouses' highest lag was 0.33 to 0.47 s, billing's 0.38 s, and that of the second analytics server 0.54 s |
| The other relay is partitioned for 8 s | 0.35 to 0.40 s on eleven warehouses, and 1.0 s on the one with 32% steal. Billing and analytics were already behind |
| The active applier of analytics is killed | The standby took over after 1.0 s, and commits paused for 1.8 s. It then applied 38,000 txn/s across the network |
| That applier's machine is partitioned for 12 s | The other took over after 5.3 s, and commits paused for 6.2 s |
| Power loss of the largest warehouse, for 2 s | Commits paused for 11.4 s, of which PostgreSQL's recovery took 8.7. The lag was gone 60 s after the fault |
| Power loss of analytics, for 2 s | Commits paused for 32.5 s, of which the recovery took 27.6. Its last 5.4 s were the checkpoint that also wrote the state files of 3,178 prepared transactions |
| The publisher crashes, and is ready after 3.1 s | The warehouses' commits paused for 3.4 s |

Beside the checker and on the loop device, billing and analytics do not follow the peak: those without a fault of their own ended 23 s and 17 s behind.
The first analytics server was already 12 s behind at the first fault, and ended 106 s behind. Its faults therefore met it at its highest rate, not while it was current.
