# Where the time goes

The main job is to keep freight's subscribers in sync. This run releases a backlog of 6.2 million commits (3.95 GB of WAL) at once to two relays and 15 subscribers, each on its own machine.
The backlog has 5,000 open transactions, 1% two-phase transactions and 5,000 transactions in doubt throughout. Analytics runs on two machines, to show their variation.
The subscribers have the production setup. The largest machines that were available have 8 cores. [The run on separate machines](decisions/multi-machine-run.md#the-whole-peak-in-the-production-setup) has the method and the faults.

**The machines are virtual, and their hosts were short of CPU time.** One loop took 0.52 to 1.30 s on them, and a host withheld up to 58% of a machine's CPU time ("steal"). The figures are from one run of 2370f36a.

| Question | Measure | Result |
|---|---|---|
| **Duration** | Until the last subscriber has the backlog | **250 s**, or 24,800 txn/s; 149 s on the better machine of analytics |
| Limit | The largest of the following three | **42 s**, so the run took 5.9 times the limit, and 3.5 times on the better machine |
| | CPU: analytics' row changes take 54 µs for each commit inside PostgreSQL's executor, sampled in the seconds with under 3% steal. They are spread over 8 cores | 42 s |
| | Disk: 65,600 verdicts each need a serial flush, of 130 µs on the idle disk | 9 s; 37 s at the 565 µs of a flush under this load |
| | Relay: a million commits a second, on [one machine](../docs/performance.md#relay) | 6 s |
| **Phases**: half; 90%; the last machine | The two relays have received and decoded the WAL | 58 s; 60 s; 60 s |
| | The 15 subscribers have applied it, concurrently with the first phase | 57 s; 149 s; 250 s. The long tail is 101 s |
| **Single commits** at 40,000 txn/s: p50; p99 | The median warehouse | 12 ms; 0.69 s |
| | Billing | 18 s; 46 s |
| | Analytics, on its two machines | 86 s; 89 s, and 171 s; 255 s |
| **Shares of the cores' time** until 149 s or the machine's end: computing; sending; disk; steal; idle | Relays, which are idle while they wait for WAL | 25%; 13%; 0%; 25%; 38% |
| | Warehouses, which are idle while they wait for the relays | 29%; 3%; 1%; 8%; 59% |
| | Billing | 41%; 1%; 3%; 15%; 40% |
| | Analytics, the better machine | 58%; 1%; 2%; 6%; 33% |
| | Analytics, the last machine | 43%; 1%; 1%; 25%; 29% |
| **Waits**: the mean number of active backends of analytics, on the better and the last machine | Waiting for an earlier commit, verdict or PREPARE | 9.0; 14.8 |
| | Changing rows | 2.3; 1.8 |
| | Other computing: polling, hint bits, PREPARE, verdicts and commits | 1.8; 1.6 |
| | Flushing WAL, or waiting for another backend's flush | 0.9; 1.2 |
| | Waiting for `ProcArrayLock` or `TwoPhaseStateLock` | 0.6; 0.8 |
| **Why the last were last** | Billing and both analytics servers | **More work.** They receive every verdict and hold all 5,000 prepared transactions. The largest warehouse has 29% of both |
| | The last machine | **A slower machine.** Both analytics servers apply 45,000 txn/s in the seconds with under 3% steal, and 15,000 to 21,000 in those with over 25%. The last machine had 132 such seconds, and the other one 2 |
| | The warehouses, all but two | **Waiting for others.** They followed the relays, which received 68 MB/s each through a proxy and two tunnels |

The shares come from `/proc/stat`. Sending is the CPU time of the network tunnel and the kernel's workers, and disk is I/O wait. The backends were sampled 20 times a second, and both kinds of sample count a delay by the host as computing or waiting.

## What stands in the way

1. **The chain from one verdict to the next is serial.** At 45,000 txn/s it takes 2.2 ms, and a third of the cores are idle. `COMMIT PREPARED` takes 1.0 ms of that: 0.45 ms for its flush, 0.22 ms behind another flush, and 0.33 ms of CPU time.
   [Transactions in doubt](decisions/transactions-in-doubt.md#what-limits-the-rate-and-16-cores) has the rest of the chain, and the designs that failed to shorten it.
2. **A delay of any backend in that chain delays all.** A steal of 10% to 25% costs a third of the rate, and a higher one two thirds.
3. **PREPAREs rarely share a flush with a verdict.** The better machine flushed 125,795 times for 65,600 of each, and was flushing 48% of the time.
4. **Autovacuum scans the prepared transactions.** It reduces billing from 72,000 to 41,000 txn/s while it runs, and analytics by a tenth.

The relays, with 1.2 of 4 cores, and the applier's own process, with 0.45 cores, do not limit the rate.
