# The cost of an idle system, and of a long PREPARE

## Problem

Storing the slots' progress wrote WAL. That WAL became a heartbeat, a decoder checkpoint and a commit on every subscriber,
which advanced the slots again. Each relay's registration, every 2 s, started the same loop. While a transaction stayed
prepared, none of those row versions could be pruned.

## Ending the loop

| Option | Result |
|---|---|
| No heartbeat for the relays' own WAL | Not built: `wait --lsn` with the publisher's current LSN would never end. |
| Store progress only when the subscriber's anchor moves | Not built: a slot that matches nothing would lag visibly. |
| Double the interval of small writes | Not built: delays a real transaction's progress, and never reaches zero. |
| **Store small advances only up to the last transaction that is not a relay's** | Chosen. Ingestion recognizes the relays' by the file nodes that they change. |

A streaming relay now shows that it runs by the `application_name` of its polling connection. An advisory lock was the first
idea, but reading `pg_locks` takes every partition of the lock table.

The applier's lag metric and its stall detection had both relied on the loop. The relay therefore repeats its last heartbeat once
a second, in memory, and the applier takes only its time.

`BenchmarkIdle`, 14 subscriptions, two runs before and three after, on a virtual machine at load averages of 30 to 250:

| | Before | After |
|---|---|---|
| Relay writes, kB/s | 360 to 361 | 0 |
| XIDs a second: publisher; subscribers | 1.5; 53 to 57 | 0; 0 |
| Relay, cores | 0.13 to 0.16 | 0.06 to 0.09 |
| Appliers, cores | 0.19 to 0.26 | 0.17 to 0.21 |

**The CPU time was not nearly zero.** Each applier still woke about 20 times a second, for its checks, reports and keepalives. In
a profile, 62% of its time is in the Go scheduler and monitor thread, and 19% in the checks. Sending only every fourth idle report
(the third run above) gained nothing measurable and would slow `wait --lsn`, so it was dropped. [One probe for all periodic work](fleet-start-and-idle-cost.md#the-idle-applier)
has since replaced those timers.

## A transaction that stays prepared

Such a transaction holds the horizon, which retains the log, so storing progress frees nothing. The interval of writes is now a
quarter of its age, which gives fewer than 50 in a day. A slot is also written after 1/64 of its retention limit, at most 1 GiB of
WAL, and when its applier stops. Sequences would avoid row versions altogether, but have no compare-and-set.

`BenchmarkSlotWritesDuringPrepare`, 14 slots and 120 MB of WAL, one run each: 3,253 row versions and 416 KiB in 65 s before; 283
and 40 KiB in 133 s after.
