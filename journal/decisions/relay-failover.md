# Losing a relay or the publisher

## Problem

Relays must agree on slots without a consensus protocol, replace their own data without a command, and
follow a promoted standby, including one that lacks WAL that they have already decoded.

## Who may bootstrap

A new bootstrap is destructive in a way that is easy to miss. Its log starts at the last redo LSN, which
can be *below* a subscriber's position, yet it omits every transaction in the bootstrap's snapshot. A floor
check would admit that subscriber and skip those transactions. So the compare-and-set that claims a
bootstrap marks all slots lost in the same statement (`TestLostDataOfOnlyRelayLosesSlots/empty_disk`).

| A relay has no data, and a peer is unreachable | Result |
|---|---|
| Bootstrap at once | A partition loses every slot. |
| Bootstrap, but keep the slots for the peer | Two logs with different complete ranges, and an applier can move to the wrong one. |
| **Wait, and name the remedy** | Chosen. Removing the peer from the configuration ends the wait. |

Only the last was built. A relay also waits while the publisher's table shows a running relay that its own
file omits, so that a mistake in one file cannot lose the slots. The first version of that check read the
configuration a second time. A reload between the two reads made the relay neither polled nor unknown, and
`TestRelayThatKnowsNoPeerDoesNotBootstrapAgain` lost a slot in one of three runs. The check now compares
with the peers that were polled.

The claim is marked complete after the catalog is read. That row doubles as a check after a failover: a
promoted standby that has it also has every transaction of the bootstrap's snapshot.

## Returning to a fork

After an asynchronous failover, the decoder's state and the end of the log may describe erased WAL. The
subscribers that are behind the fork must continue, so the relay needs a checkpoint from before it.

| Option | Why not |
|---|---|
| Decode only what every standby has | Makes an asynchronous standby synchronous for all subscribers. |
| Commit a checkpoint only when every standby has it | A stopped standby pins WAL on the primary and makes restarts long. |
| Keep the last N checkpoints | No N covers a standby that stopped an hour ago, and each holds spill files. |
| **Keep two checkpoints for each standby that is behind** | Chosen. |

The two are the last one at or below the standby's replay position, and the next. With only the first, a
standby that is always a minute behind would never reach a kept checkpoint, and its physical slot would never
advance. A checkpoint waits up to a second for the standbys, so nothing is copied while they keep up.
`TestAsynchronousFailoverLosesOnlySubscribersAhead` fails without these copies.

Two traps appeared while designing it:

- The slot table is itself replicated, so a failover moves `restart_lsn` back, possibly below a floor that
  was raised legitimately. The relay writes its last known positions to the new primary before retention runs.
- A promoted host's WAL position passes the old checkpoints on another timeline. Fallbacks are chosen by
  `pg_last_wal_replay_lsn()`, which stops at the fork.

A subscriber first counted as ahead if its position was past the fork, even if only heartbeats took it there.
[Position identity](position-identity.md) replaced that rule.

## Returning with an old disk

An old log and checkpoint need no rule of their own: the relay decodes the WAL again if the publisher has it, and
otherwise copies a peer (`TestRelayReturnsWithOldDisk`). The old local copy of the slots did. While the publisher
was down, a relay reported a slot as lost if that copy had the subscriber's generation or a later one and refused
it. But `drop` restarts the generations, and a copy saved just after `resync` shows a slot that awaits its copy. The
applier would have exited although its slot was intact. The local copy now proves a loss only to a subscriber
that is not ahead of the relay's log (`TestOldDiskDoesNotReportCurrentSlotAsLost`). Never trusting it would be
simpler, but would show a lost slot as `disconnected` for as long as the publisher is down.

## Synchronous standbys

The relay decodes only up to the quorum's `flush_lsn`, which it polls at most every 2 ms and only while it
holds undecoded WAL. `TestSynchronousFailoverErasesNothingApplied` fails without that. `BenchmarkLatency`
(2,000 serial commits, load average 41 on 32 cores, one run) measures from a commit's acknowledgment to its
arrival on a stream:

| Publisher | p50 | p99 |
|---|---|---|
| No standby | 0.31 ms | 2.7 ms |
| One synchronous standby | 1.5 ms | 5.3 ms |

## Leaving a relay that still answers

Keepalives detect a dead relay, but not one that is cut off from the publisher or has a slow disk. The
first version sent appliers away when ingestion had failed, which needed the 2.5 s WAL timeout and missed a
slow disk altogether. A relay now closes its streams when a streaming peer has been ahead of it for 1.5 s,
whatever the cause.

## Failing over within a second

A shorter timeout alone would move appliers whenever a machine is loaded. Both early decisions therefore need evidence from a second
relay, and the 1.5 s timeouts remain for all other cases.

- An applier whose stream is silent for 400 ms plus two round trips asks the next relay for its status. If that relay is ahead of
  the subscriber, the stream gets another 100 ms plus a round trip. That last read also covers a pause of the applier itself.
- A relay closes its streams if its log stands still, a peer is ahead, and only the peer has reached the publisher in the last 450 ms.

A second stream held ready was not built. It doubles the filtering, and saves only the session restart: 0.2 s after a kill.

`BenchmarkRelayLoss`, highest lag in ms at 100 txn/s:

| Fault | Before (one run, load average 30) | After (three runs, 160 to 250) |
|---|---|---|
| Kill; its handling is unchanged | 213 | 407 to 532 |
| Pause | 1,687 | 761 to 884 |
| Silent link to the publisher | 2,025 | 583 to 939 |

Without a fault there was no failover in 50 s at a load average of 250. Distant links are covered only by a test with a simulated clock.

## Partitions

A partition of 12 s had left 18 s of lag. I expected dial timeouts on all links, but only the subscriber's link had the fault: its
connections have no short timeout, so they waited for the next TCP retransmission, whose delay doubles. `TCP_USER_TIMEOUT` on
the writers would also end a connection that waits for a lock with a full buffer. It is set only on the monitor's connection, to 4 s,
and ends the session. A dial also starts a new attempt every 500 ms; its gain by itself was not measured.

`BenchmarkPartition` drops packets for 14 s, and measures the ms until changes arrive again; one run each:

| Link | Before | After |
|---|---|---|
| Publisher | 1,188 | 770 |
| Relay | 813 | 761 |
| Subscriber | 12,495 | 585 |

## Replacing a stream within the session

At [the peak](paced-peak.md#the-loss-of-a-relay), with 5,000 prepared transactions, the loss of a relay cost billing and analytics up to 4.2 s. The new session had no connections,
plans or TID hints. It also lacked the keys of the prepared transactions, so every row after one of their verdicts waited for its flush.

| Design | Result |
|---|---|
| A second stream that is always read | Not built. It doubles the filtering and the traffic, and could save only the 17 to 42 ms that opening one took. |
| The receiver reopens the stream at the last entry that it has received | Rejected on paper. The next relay would mark the slot as lost for an erased entry that the subscriber has not applied. |
| **The sequencer completes its batches, and continues at the applied position** | Chosen. The request is that of a new session, so all checks of history remain, and the simulation runs the decision. |

One check is new: the next relay must have the verdict of every deferred transaction, because a failover can leave it in doubt again. The simulation finds a violation of P3 without it.
A failure during a copy, among the PREPAREs to resend, or inside an entry that is applied alone still ends the session.

Two campaigns with 164 faults, among them 28 failovers and restores of the publisher, had 104 replaced streams and no violation. The remaining delay is the 0.3 s after which
a silent relay is abandoned.
