# Figures of release 0.1.0

These are the measurements of release 0.1.0 (199f98b), with the targets of that time.

## Targets

The workload is `freight`. A cell with a range is the median of three alternating runs; the others are single runs.

| Catch-up, txn/s | pgfanout | Built-in | Ratio | Target | Share of the flush roofline |
|---|---|---|---|---|---|
| Analytics alone, no two-phase | 359,844 (345,533 to 374,240) | 36,194 (35,517 to 36,920) | 9.94x | 5x: met | |
| ... 1% two-phase | 133,184 (120,906 to 139,999) | 30,998 (30,360 to 33,646) | 4.30x | 4x: met | 26% of 503,190 |
| ... 5% two-phase | 42,329 (41,322 to 44,592) | 18,938 (18,929 to 21,308) | 2.24x | 2x: met | 34% of 123,401 |
| ... 30% two-phase | 8,578 (8,424 to 8,685) | 6,296 (6,185 to 6,488) | 1.36x | 1.5x: **missed** | 50% of 17,284 |
| All 14 at once, 1% two-phase | 99,161 (82,694 to 99,889) | 25,565 (24,756 to 26,975) | 3.88x | 4x: **missed** | 18% of 556,263 |
| ... 5% two-phase | 31,806 (30,958 to 33,912) | 10,903 (9,826 to 11,230) | 2.92x | 4x: **missed** | 26% of 124,120 |

The flush roofline is the rate that one serial flush for each verdict allows; a flush took 0.16 to 0.20 ms. The targets
at 1% and 5% are met at the median, by less than the spread of the runs.
[The journal](applier-handover.md#the-targets-that-are-missed) accounts for the misses.

| Measure | pgfanout | Built-in | Ratio | Target |
|---|---|---|---|---|
| 14 subscribers, 40,000 txn/s offered, 1% two-phase: committed, txn/s | 31,984 (30,060 to 33,472) | 27,320 (24,787 to 27,548) | 1.17x | 40,000: **missed** |
| ... lag p50, ms | 14.1 (13.4 to 14.2) | 3,178 (2,911 to 3,325) | | |
| ... lag p99, ms | 27.1 (24.8 to 28.1) | 3,827 (3,761 to 3,977) | 141x | <= 50: met, at the lower rate |
| ... publisher CPU for replication, µs/txn | 2.85 (2.76 to 2.92) | 238 (234 to 252) | 83x | 20x: met |
| The same with asynchronous commit on the publisher: committed, txn/s | 39,963 (39,947 to 39,975) | | | |
| ... lag p99, ms | 29.9 (24.6 to 34.7) | | | <= 50: met |
| 5,000 open transactions, up to 1,000 PREPAREs held five minutes: committed, txn/s | 6,877 | | | |
| ... lag p99, ms | 38.3 | | | <= 100: met |
| ... lag p50 in the first and in the last third, ms | 17.2 and 7.0 | | | no growth: met |
| The same, held 30 s: committed, txn/s | 17,445 | 11,087 | 1.57x | |
| ... lag p99, ms | 46.2 | 6,196 | 134x | |
| Decode to the durable change log, txn/s | 1,000,222 (873,928 to 1,127,947) | | | 1,000,000: met, without margin |
| ... for each CPU second of the relay, or of one walsender | 233,655 | 67,311 (64,281 to 72,032) | 3.47x | |
| Change log size, share of the WAL | 11.7% | | | <= 16.7%: met |
| Relay peak RSS in any run, MiB | 149 | | | <= 512: met |
| Applier peak RSS in any run, MiB | 126 | | | <= 256: met |
| Highest lag after SIGKILL of the relay, ms | 324 | 5,427 | | <= 3,000: met |
| Highest lag after SIGKILL of every applier, ms | 342 | 5,661 | | <= 3,000: met |
| Catch-up of one transaction of 2.5 million rows, rows/s | 352,287 | 111,768 | 3.15x | |

- The publisher shares its disk and cores with the 14 subscribers, and with synchronous commit it commits less than the
  offered load under both systems.
- The decode time includes the relay's start and stop. On 150,000 transactions instead of 1,200,000, three runs gave
  517,000 to 739,000 txn/s.
- Built-in replication lags by seconds at this load without any restart, so its restart figures are not recovery times.

## Lag against load

Built-in replication has the lower lag up to 10,000 txn/s: p50 0.6 to 0.9 ms, against 6.5 to 7.5 ms. It falls behind from
15,000 txn/s; each point lasts 3.2 s, which bounds the lag that it accumulates. The offered load rises to 80,000 txn/s,
of which the publisher commits at most 28,057.

## Several machines

On 21 machines, with two relays, a synchronous standby and three warehouses 80 ms away, the slowest of the 14 subscribers
catches up 5.8 times as fast as with built-in replication. The lag at 40,000 txn/s misses its target there.

## Other workloads

The [workloads](../../workloads/README.md) have one subscriber each.

| Catch-up, txn/s | pgfanout | Built-in | Ratio | Target |
|---|---|---|---|---|
| `pgbench`: hot branches | 106,290 (101,555 to 121,711) | 24,949 (23,615 to 26,154) | 4.26x | 2x: met |
| `pgbench`, 10% two-phase on the hot rows | 10,116 (6,980 to 13,363) | 8,895 (7,983 to 9,483) | 1.14x | 2x: **missed**; the slowest run lost to built-in |
| `documents`: wide rows, jsonb and TOAST | 46,990 (46,829 to 47,164) | 11,653 (10,808 to 11,839) | 4.03x | 2x: met |
| `events`: partitions, uuid keys, unique indexes | 61,745 (58,027 to 62,669) | 17,113 (16,051 to 17,635) | 3.61x | 2x: met |
| `queue`: insert, claim and delete | 318,501 (303,862 to 413,596) | 65,125 (63,349 to 70,528) | 4.89x | 2x: met |

## Other conditions

| Catch-up, txn/s | pgfanout | Built-in | Ratio | Target | Share of the flush roofline |
|---|---|---|---|---|---|
| Under a long prepared transaction, 1% two-phase | 114,895 | 21,714 | 5.29x | 1x: met | 20% |
| While half the peak load continues, 1% | 101,436 | 19,276 | 5.26x | 1x: met | 23% |
| 10 large transactions among small ones, 1% | 60,159 | 23,570 | 2.55x | 1x: met | 10% |
| 50 ms to the relay or publisher, 1% | 118,686 | 25,696 | 4.62x | 1x: met | 21% |
| 2 ms from the applier to its database, 1% | 64,090 | 18,843 | 3.40x | 1x: met | 13% |
| `two_phase = false`, 5% | 245,165 | 31,093 | 7.88x | 1x: met | |
| `pgbench` tables of 10 times `shared_buffers` | 89,067 | 20,230 | 4.40x | 1x: met | |
| Initial copy, in rows/s ([analysis](initial-copy-speed.md)) | 676,842 (539,384 to 749,205) | 552,109 (537,817 to 557,203) | 1.23x | 2x: **missed** | |

With all subscribers on the one machine:

| 10,000 txn/s offered, no two-phase | pgfanout, 14 slots | Built-in, 14 | pgfanout, 100 slots | Built-in, 100 |
|---|---|---|---|---|
| Committed, txn/s | 9,998 | 9,999 | 9,998 | 9,770 |
| Lag p50, ms | 6.98 | 0.75 | 31.5 | 425 |
| Lag p99, ms | 11.9 | 2.91 | 252 | 745 |
| Publisher CPU for replication, µs/txn | 13.3 | 484 | 9.34 | 1,487 |
| Relay CPU, µs/txn | 39.8 | | 80.8 | |
| Relay peak RSS, MiB | 92.9 | | 149 | |

## Method

All servers, the load and pgfanout ran on one otherwise idle VM with 32 AMD EPYC cores, 125 GiB of memory and one
virtual disk with ext4. Its host has other tenants, and rates fall by half or more while they are busy. pgfanout has its
default settings, so [`busy_wait`](../../docs/configuration.md) is on. [Testbed](../../docs/testbed.md#benchmark) defines each measure. A timed
catch-up excludes the relay's decoding, which precedes it, and includes that of built-in replication.

The product was that of commit 00dc085, and of 621217e for the last four commands:

```sh
make build && scripts/install-postgres 18
bin/testbed bench 'catchup-*' 'fanout-*' --scale 0.8 --repeat 3
bin/testbed bench catchup-1 --scale 0.8 --skip-built-in  # twice, for the decode rate
bin/testbed bench restart large lag-open
bin/testbed bench lag --scale 0.5 --repeat 3
bin/testbed bench lag --scale 0.5 --repeat 3 --skip-built-in --publisher-setting synchronous_commit=off \
  --publisher-setting wal_writer_delay=1ms --publisher-setting wal_writer_flush_after=0
bin/testbed bench sweep --scale 0.4
bin/testbed bench lag-open --verdict-delay 5m --skip-built-in
bin/testbed bench workloads copy --scale 0.4 --repeat 3
bin/testbed bench hot-rows under-load small-cache mixed-sizes 'remote-*' two-phase-off --scale 0.3
bin/testbed bench 'slots-*'
```
