# Waiting for the publisher's asynchronous standbys

## Problem

The primary streams WAL to the relays and to its standbys at the same time. In a trial, a failover to a standby that was 300 ms
behind lost every slot, because each subscriber had a commit that the failover erased. Relays waited only for synchronous standbys, and ignored
`synchronized_standby_slots`, which protects built-in subscriptions.

An earlier prototype waited for that setting. A failover that erased about 800 commits then lost no slot, but a stopped standby made the primary invalidate the
relay's own slot. I repeated the first result with the campaign's `fail-over-to-lagging-standby`: no slot is lost, and with `wait_for_standbys = "none"` the fault loses slots.
I did not repeat the invalidation; `TestNamedStandbyCannotInvalidateRelaySlot` writes 176 MB against a limit of 128 MB with the release rule.

## Decision

`relay/gate` has one state machine, `requirement`, for each of the three settings. It withholds WAL or is suspended, and a suspension is a warning, a metric and an alert.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Source of a standby's position | `IDENTIFY_SYSTEM` on the standby, which returns the flushed position with its timeline, and needs only `REPLICATION` | `pg_stat_wal_receiver` needs `pg_read_all_stats`, which existing roles lack, so the new default would have stopped them. `pg_last_wal_receive_lsn()` has no timeline, so a diverged standby would confirm WAL that it lacks. The primary's `pg_stat_replication` omits cascaded standbys, and cannot be matched to the hosts of `dsn`. |
| Timeout of the default | The age of the oldest unconfirmed WAL, 8 s | The time without progress never expires for a slow standby, whose lag every subscriber would inherit without limit. |
| Clock | Time between successful polls of the primary, with each gap counted as at most 2 s, and restarted with the primary | A wall clock expires when the primary has died, and then releases exactly the WAL that the failover erases. |
| Protection of the relay's slot | Suspend at half of `max_slot_wal_keep_size` | Releasing only the excess keeps subscribers tens of gigabytes behind, and protects nothing, since they already have WAL that the standby lacks. |
| End of a suspension | The standbys have the WAL of the suspension's time, and lag by less than 4 s and a quarter of the limit. The default also requires a standby that streams. | My first version had no condition on streaming. A standby that reads only the archive would have caught up with each segment, and caused another timeout. |
| Missing slot in `synchronized_standby_slots` | Stall with the slot's name, as PostgreSQL does | Ignoring the slot would not honor the setting while a standby is being rebuilt. |

The release rule also applies to synchronous standbys. Writers with `synchronous_commit = local`, and any large transaction, continue to write WAL while those are down.
A release can lose slots if a failover follows, whereas an invalidated physical slot loses them unless there is an archive.

## Polling

A host is polled only while WAL waits for it: at once, and then every 2 ms. If the first poll precedes the standby's flush, the commit therefore waits up to 2 ms longer than necessary.
The commit "Poll the standbys in short bursts" polled every 150 µs, with the same limit of 500 polls a second on average. "Return to polling the standbys every 2 ms" removed it.

Three alternating runs of `BenchmarkLatency` showed no gain in the median, with a synchronous or an asynchronous standby. They ran on a busy machine and on tmpfs, where a flush takes no time, so the first
poll usually succeeded. They are no evidence for a standby with a real disk or network, where the bursts should help at light load. That case is not measured.

## Limits

- `ANY 1` protects only the promotion of the most advanced standby.
- If the primary stays reachable for the relays and is cut off from its standbys for more than 8 s, the default releases WAL that a later promotion erases. Only an explicit setting prevents that.
- The knowledge that a host is a former primary is in memory. After a restart of the relay, an explicit setting waits for an unreachable former primary, and `status` names it.
  The default does not wait for a host that the process has never reached, so a restart beside a stopped standby adds no delay.

## Independent test

A model that did not write the gate ran it on PostgreSQL 18 at 300 prepared transactions a second, and compared the subscriber's row count with the standby's.
It cut off, paused, stopped, rebuilt and removed standbys; used two standbys and a standby that reads only the archive; killed the relay and restarted the primary
with 21 MB withheld; started a first copy, `resync` and `resync --table` during a wait; and promoted a standby afterwards. A stopped standby delayed the subscriber by 7.9 s.

| Found | Result |
|---|---|
| A new session counted the withheld WAL from LSN 0 until its first request. On a publisher whose LSN exceeded half of `max_slot_wal_keep_size`, a reconnection during a wait suspended that wait, also for synchronous standbys. The LSNs of the other tests were too low to show it. | Fixed; `TestReconnectionKeepsWithholdingWAL` |
| After the promotion of the only named host, the relay waited for no host, and neither `status` nor `check` said so. The subscriber had 2208 rows, and the remaining standby 887. | Both warn; `TestNamingOnlyThePrimaryIsReported` |
| By reading: a promotion between the gate's two calls of the monitor left the dead primary without a member, which releases its WAL. | The calls are in the other order. No test reaches that interval. |
| A failover erases the slot of a `resync` that ran during the wait, and the subscription is `lost`. | The runbook says so. The subscription needed a copy anyway. |
| The warning ends when the wait resumes, although the standby may lack up to 4 s of released WAL then. | Not changed |

The tests that now set `wait_for_standbys = "none"` need an erased commit or a checkpoint beyond the standby, and their assertions are unchanged.
