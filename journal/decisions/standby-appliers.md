# Standby appliers

## Problem

When an applier's machine died, nothing took over, and its prepared transactions kept their locks. Two replicas under a scheduler displaced each other every second,
because every start claims a new epoch and the loser exits and is restarted.

## Options

| Option | Result |
|---|---|
| An advisory lock on the subscriber, held by a wrapper around the applier | An earlier prototype took over in 0.2 s after a kill, 5.2 s after a pause and 7.9 s with a dropped primary. A resumed applier superseded its successor, and with one host in each `dsn` there were 13 activations in 15 s. Both failures are tests now; the times were measured again below. |
| Only the relays decide, by the age of the last report | Not built. It needs no connection, but cannot see that an applier has lost only its subscriber, and two appliers that reach different relays would alternate. |
| Every applier holds the lock | Not built. It costs each of 1,000 subscribers a connection and a query a second, and small PgBouncer pools have no connection to spare. |
| The applier stops when it loses the lock | Not built. A restart of the subscriber or an outage of all relays would then change the active machine, and an applier without the flag could not follow the rule. |
| **The lock, plus the relays' record of the latest epoch; an applier runs until it is superseded** | Chosen |

## Why this design

- An applier without `--standby` takes the lock only after a relay's receipt says that a standby exists, so nobody else pays for the feature.
- A free lock proves a failure only if the holder used the same server. The standby therefore compares the epoch that its server has stored with the relays' latest one.
  If they differ, it needs 5 s without a connected applier at the relays. This one rule replaces the prototype's special state for a superseded process, which would have needed 5 s after the next kill.
- The claim of the epoch is a compare-and-set with the epoch that the standby saw. The plan was to claim on the lock's connection, but the store may not exist at that time.
- Holder and standby judge the relays by the same request. A first design used the reports' errors for the holder; a relay that refuses reports but answers standbys would have made the two alternate every 6 s.
- The lock must be free for 0.8 s, so that the active applier wins after a restart of the subscriber. That costs the same time after a kill.

## Results

Time from the fault until a verdict arrived, one run of each test on a busy machine, with the race detector, for an active applier without and with the flag:

| Fault | Seconds |
|---|---|
| Kill | 1.4, 1.4 |
| Pause; silent link to the subscriber; silent link to the relay | 5.4 to 6.4 |

`testbed faults --faults 40 --standby --only 'take-over-applier|kill-relay|kill-subscriber|silence-link|pause-subscriber'` had 23 takeovers, some with a failover of the subscriber, and no violation.

## Limits

- A relay keeps its record in memory. If it restarts together with the active applier, the takeover needs 5 s.
- Any role on the subscriber can hold the advisory lock, as it can the fence's, and so delay a takeover. It cannot cause a wrong row.

## Independent test

A model that had not written the code ran two standby appliers under freight load (500 transactions a second, a fifth of them prepared), with TLS and two relays, on PostgreSQL 15 and, through PgBouncer, on 18.
The times are from single runs on a busy machine, until a row that was written after the fault arrived.

| Fault | Seconds |
|---|---|
| Kill; also with a relay, or with the subscriber's primary | 1.1 to 1.7 |
| Pause or silent links; also with a paused relay, or while a copy inserts rows | 5.6 to 7.6 |
| Pause, with a silent primary of the subscriber and a failover | 3.5 to 3.7 |
| Pause during the first copy, until that copy had ended | 10.3 |

Restarts and crashes of the subscriber, and `resync`, `skip` and `repair` under `up`, caused no takeover. After a restart, PgBouncer's `server_login_retry` delayed the applier by 15 s. No run lost a row. Four defects were found and fixed:

- After a promotion beside a running former primary, the applier moved but the lock did not. Both servers stored the same epoch, so a newly started standby displaced a healthy applier.
  The holder now moves the lock with its applier, and a standby that finds the lock free first connects again. Watching for promotions in each process was rejected: the holder could leave before the standby.
- At a lost slot, the two processes took over and exited in turn, ten times in 40 s. A standby now keeps the lease and starts a new applier. Keeping the same applier was tried first, but after `drop`, `status` did not show its state.
- `status` listed a killed applier as active beside its successor.
- A standby counted as ready until its first attempt to reach the subscriber had timed out.
