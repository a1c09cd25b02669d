# Where the time goes

The main job is to keep freight's subscribers in sync. This run releases a backlog of 7.1 million commits (4.2 GB of WAL) at once to two relays and 15 subscribers, each on its own machine.
The backlog has 5,000 open transactions, 1% two-phase transactions and 5,000 transactions in doubt throughout. Analytics runs on two machines, to show their variation.
The subscribers have the production setup. The largest machines that were available have 8 cores. [The run on separate machines](decisions/multi-machine-run.md#the-whole-peak-in-the-production-setup) has the method and the faults.

**The machines are virtual, and their hosts were short of CPU time.** One loop took 0.43 to 0.93 s on them, and a host withheld up to 55% of a machine's CPU time ("steal").
The figures are from one release with 77e1f2f5, except in the last row. The two analytics servers had 2% and 10% steal, and are always listed in that order.

| Question | Measure | Result |
|---|---|---|
| **Duration** | Until the last subscriber, billing with 16% steal, has the backlog | **181 s**, or 39,200 txn/s. Analytics took 137 s and 140 s |
| Limit | The largest of the following three | **43 s**, so the run took 4.2 times the limit, and analytics 3.2 times |
| | CPU: analytics' row changes take 49 µs and 36 µs for each commit inside PostgreSQL's executor, sampled in the seconds with under 3% steal. They are spread over 8 cores | 43 s and 32 s |
| | Disk: 76,300 verdicts each need a serial flush, of up to 203 µs on the idle disks of billing and analytics | 15 s; 32 s at the 420 µs of a flush under this load, with 2% steal |
| | Relay: a million commits a second, on [one machine](../docs/performance.md#relay) | 7 s |
| **Phases**: half; 90%; the last machine | The two relays, with 4% and 7% steal, have received and decoded the WAL | 34 s; 44 s; 44 s |
| | The 15 subscribers have applied it, concurrently with the first phase | 39 s; 140 s; 181 s. The long tail is 41 s |
| **Single commits** at 40,000 txn/s: p50; p99 | The median of the warehouses, which had 1% to 42% steal in that release | 10 ms; 72 ms |
| | Billing, with 7% | 0.53 s; 5.6 s |
| | Analytics, with 1% | 28 ms; 1.0 s |
| | Analytics, with 17% | 1.1 s; 19 s |
| **Shares of the cores' time** until 140 s or the machine's end: computing; sending; disk; steal; idle | Relays, which are idle while they wait for WAL | 28%; 16%; 0%; 5%; 51% |
| | Warehouses, which are idle while they wait for the relays or for commit order | 39%; 3%; 1%; 11%; 45% |
| | Billing | 47%; 1%; 2%; 16%; 34% |
| | Analytics | 62%; 1%; 2%; 2%; 33% |
| | Analytics, the other machine | 53%; 1%; 2%; 10%; 34% |
| **Waits**: the mean number of active backends on the two analytics servers and on billing | Waiting for an earlier commit, verdict or PREPARE | 7.4; 8.4; 10.5 |
| | Changing rows | 2.5; 2.1; 1.7 |
| | Other computing: polling, hint bits, PREPARE, verdicts and commits | 1.8; 1.7; 1.6 |
| | Flushing WAL, or waiting for another backend's flush | 0.8; 0.9; 1.1 |
| | Waiting for `ProcArrayLock` or `TwoPhaseStateLock` | 0.4; 0.4; 0.9 |
| **Why the last were last** | Billing and both analytics servers | **More work.** They receive every verdict and hold all 5,000 prepared transactions. The largest warehouse, which took 75 s, has 29% of both |
| | Billing, the last | **A slower machine, and autovacuum.** It applied 64,000 txn/s in the seconds with under 3% steal, and 9,000 in the 22 s that had both autovacuum and over 25% steal |
| | Warehouse 11, which took 67 s | **A slower machine**, with 55% steal |
| | The six first warehouses, at 33 s | **Waiting for others.** They followed a relay, which received 125 MB/s through a proxy and two tunnels |
| **Other releases**: half; 90%; the last machine | 3bcfba67, the same WAL and machines. Billing had 3% steal, and analytics 0% and 8% | 36 s; 134 s; 134 s, which is 3.2 times its limit of 42 s |
| | 2370f36a, 6.2 million commits on other machines. Billing had 15% steal, and analytics 6% and 25% | 57 s; 149 s; 250 s, which is 5.9 times its limit of 42 s |

No change between these commits was meant to alter the rate. The shares come from `/proc/stat`. Sending is the CPU time of the network tunnel and the kernel's workers, and disk is I/O wait.
The backends were sampled 20 times a second, and those samples count a delay by the host as computing or waiting.

## What stands in the way

**The aim of twice the limit is missed.** The machines mostly wait:

1. **The chain from one verdict to the next is serial.** With 2% steal it takes 1.8 ms, and a third of the cores are idle. `COMMIT PREPARED` takes 0.8 ms of that: 0.34 ms for its flush, 0.18 ms behind another flush, and 0.23 ms of CPU time.
   [The critical path](decisions/critical-path.md) has the rest of the chain, and the designs that failed to shorten it.
2. **A delay of any backend in that chain delays all.** One analytics server applied 67,000 txn/s in the seconds with under 3% steal, 44,000 with 10% to 25%, and 29,000 with more.
3. **Autovacuum scans the prepared transactions.** In the seconds with under 3% steal, with 3bcfba67, it reduced billing from 66,000 to 39,000 txn/s, and analytics from 59,000 to 51,000.
   It runs for 11 to 18 s of each minute, so billing falls 2 to 6 s behind the peak each time.
4. **PREPAREs rarely share a flush with a verdict.** Analytics flushed 150,793 times for 76,300 of each, and was flushing 46% of the time.
5. **One failed batch costs 1.2 s** with 5,000 prepared transactions. At 40,000 txn/s, that single event raised the p99 of analytics from 130 ms to 1.0 s.

The relays, with at most 1.8 of 4 cores, and the applier's own process, with 0.5 cores, do not limit the rate.
