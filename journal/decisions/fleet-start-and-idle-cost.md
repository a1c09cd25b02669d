# Starting a fleet, and its idle cost

## Problem

Earlier profiles of 10f5c061 (not repeated) showed quadratic parsing of the configuration each second, a parse of `revocations.json` for each request, a quadratic status,
and a TLS handshake with each relay every second.

Those were fixed first, in the belief that they were the whole cause. They were not: `testbed scale subscriptions --clients 1000` on 32 idle cores then used 30 cores for three minutes,
and `status` reached no relay. Reading the code gave four more causes, which were fixed together, so their separate shares are unknown:

- Each **client** connection also parsed `revocations.json` twice a second.
- Each change of one slot compared all slots with all slots, several times, on the relay's only connection for slots.
- The 65th handshake from one address was closed, also that of `status`.
- A first copy costs seconds of CPU time on its subscriber, mostly for the schema and for new backends. With all at once, every timeout expired, and each session repeated its work.

## Decisions

- Files are read each time and compared, and parsed only after a change. A modification time would save the read, but can miss a revocation.
- First copies queue on the relay, before the applier installs anything. The queue is carried by the reports, and so needs no storage. A random delay at the start was
  rejected: it would also delay the restart of one applier, and bounds nothing if copies are long. A failed session gives up its turn, so that dead subscribers cannot fill the queue.
- The relay tells appliers to check up to four times less often. The limit is the 2 s after which `status` calls a subscription disconnected.

After these changes 1,000 appliers still did not start on 32 cores (5f716920): about 700 were current, and hundreds alternated with `disconnected`. That run was never profiled.
The two changes below ended it, and were measured together.

## The idle applier

On a busy machine, with 40 subscriptions, an idle applier took 2.7% of a core and 36 transactions a second. Eight loops had their own timers, and a wake-up cost far more than its query.

| Option | Result |
|---|---|
| Longer intervals for each poll | Not built. `wait` needs a check that starts after it, and would take seconds. |
| The counters of `pg_stat_database` as the detector | Not built. They are for one database, but a backend can report them 10 s late, so they prove nothing. |
| A digest of the catalogs as the detector | Not built. It is for one database, but must list every catalog and table on which any check depends, also any future check. |
| **Compare `pg_current_snapshot()`** | Chosen. An equal snapshot proves that no transaction has written anything, whatever the checks read. |

The snapshot covers the whole server, which is the cost of that choice. In the first run with 1,000, autovacuum was still analyzing the 50 new databases of each server, and an idle
subscription took 6.2 transactions a second. The scenario now vacuums first. A full check once a minute covers what has no XID: deadlines, and tables that a check has skipped for a lock.

The promises that the polls had guarded are kept as follows.

| Promise | While idle |
|---|---|
| `wait` sees a check that follows its start | The command sends a wake request each second, and the relay passes it down the stream. A probe without a change also counts as a check, so a command of 0.4.0 succeeds too. |
| A stopped applier is not `streaming` | The relay allows the longer interval only while the stream is open. |
| A hung subscriber is reported | A probe that is 1 s late makes the applier active. |
| A standby takes over in time | Its announcement wakes the applier, which therefore never becomes idle. |
| A superseded applier exits | A relay that receives another epoch wakes its applier. |
| A relay that is cut off is left | The receipt names the peers that the relay reaches. Only if one is missing does the applier compare the relays. |
| A revoked relay is refused | The check follows a read or a write instead of a timer. |
| Sequences follow | The applier still asks the relay at each probe, because most calls of `nextval` write no WAL. |

With separate processes and 100 subscriptions, on a busy machine, that alone gave 0.13% of a core for the applier.
Keepalives stay at 100 ms below 100 subscriptions, because they let an applier leave a paused relay in 0.3 s.

A profile of the relay at 200 then showed a quarter of its time in JSON: the peer's status with all slots, and `pgfanout.slots`, each four times a second. Peers now get seven
fields of a slot, an equal text is not parsed again, and a fleet gets a heartbeat every 2 s. These three were measured together.

## One process for many appliers

An idle applier has 16 MiB of private memory, and 7 MiB with `GOGC=20`, so 200 processes cannot fit in 1 GiB. In a shared process it has 2 MiB.

| Option for a panic | Result |
|---|---|
| Let the process die, and move the applier that caused it | Not built. All others would recover their sessions, which takes seconds for 200. |
| Turn the panic into the goroutine's error | Not built. A goroutine without an error result would look finished, so a partial copy could commit, and a mutex can stay locked. |
| **Close the applier's sockets, and block the goroutine forever** | Chosen. It equals a kill, which every promise survives. The applier continues in its own process, so repeated panics leak nothing more. |

The shared process is a child of `up`, so that its lack of memory ends no relay. Up to 24 appliers keep their own processes.

## Results

[Sizing](../../docs/sizing.md#cost-of-a-subscription) has the figures of the second of two runs with 1,000 subscriptions on 32 idle cores. In the first, an idle applier and its share
of the relays took 0.21% of a core, and in the second 0.12%. The loss of a relay took 8.7 s and then 2.0 s; nothing was changed for it, and the first run's host was contended.
Both runs ended with every subscriber equal to its slice.

The second run still had 2.9 transactions a second on an idle subscriber. The wrong guess had been that vacuuming first would end all writes. A trace with 100 subscriptions
showed a loop with a period of one minute: autovacuum analyzes `pgfanout.slots`, that commit advances every slot, and those updates exceed the threshold for the next ANALYZE.
Each step also moves the position of every applier. Relays now disable automatic ANALYZE for that table.

In a trace of seven minutes after that change, with 100 subscriptions on a busy machine, the slots were not written after the third minute. A subscriber had 0.35 transactions a second
during two minutes without WAL. The mean was still 1.6, because each isolated record of the publisher, as of a checkpoint or of autovacuum, costs about 40 transactions:
the position is stored, and the applier stays active until the next heartbeat. Making such an advance cheaper than other activity is the next step.

## Independent test

A model that had not written the code ran one `up` with 40 subscriptions in its shared process, on a busy machine, and found no defect.

- **Idle.** Each event followed an idle state. Rows, prepared transactions, DDL, sequences, a changed publication and `resync --table` arrived within 1 s. So did rows after a kill or pause of the relay, and within 1.1 s after a crash of either server.
  `wait_for_lsn` returned within 0.1 s for WAL outside the slice. A local `TRUNCATE`, a lock, a paused applier and a paused or crashed subscriber all showed in `status` within 6 s, and `wait` failed in each case that tried it. All 1,600 idle reports were `streaming` without lag.
  A table that is renamed on the idle subscriber left the state `streaming` for the 12 s of the test.
- **Under load**, in two runs of about 4 minutes: a conflict, an edited table of the file, a wrong `dsn`, changed publications and filters, `drop`, `resync`, an invalid file, a dropped database, kills of the shared process and of the relays, and a change to 20 subscriptions and back.
  An edit restarted only its own applier, and all 28 comparisons of all subscribers with their slices were equal.

## Not done

- While the publisher writes outside a slice, its applier stores the position up to ten times a second, and is not idle. Storing it less often would show as lag,
  and each store changes the snapshot.
- 1,000 appliers as separate processes on one machine start more slowly: in one run 891 were current after 160 s, when its timeout ended it.
- The idle cost has not been measured on an idle machine since the ANALYZE loop ended. The command is `testbed scale subscriptions --clients 1000 --rate 40000 --idle-duration 3m`.
- A subscription with a standby applier is never idle.
