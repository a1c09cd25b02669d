# Keeping an abandoned publisher abandoned

## Problem

After a failover the promoted server can fail for good, and a `resync` then chooses the former primary. If the promoted server returns
nevertheless, it has the higher timeline. A relay that had been down followed it, the applier moved to that relay and exited, and the
advised `resync` copied the abandoned rows (`failover/returning_relay_follows_abandoned_successor.sh`, which I saw fail).

The choice was stored as one accepted incarnation in the relays that had seen it. It had no order, so nothing could compare it with a
later timeline. If the deciding relay had never seen the successor, as after the loss of one site and then of the other, nothing was stored at all.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Take over a peer's accepted incarnation while another primary answers | It needs the peer, ends at the next restart or failover, and does not help `wait` or `verify`, which choose a host themselves. |
| Spread a list of abandoned timelines | It would refuse no restored backup. But a timeline's number recurs: a standby of the chosen primary takes the abandoned number again. Its start LSN is unknown if only the subscriber has seen it. |
| Raise an epoch at every `resync` | One `resync` on the wrong side of a partition would take all subscriptions there. |
| **Raise an epoch only when a `resync` abandons a successor** | Chosen. Every comparison of two primaries is `pg.PrimaryRank.Compare`. |

An installation that never abandons a server stays at epoch 0, stores nothing, and behaves as before. For the same reason the upgrade does not
convert an accepted incarnation of 0.4.0 into an epoch: a failover or restore across the upgrade would then stop.

A server below the known epoch lacks the `resync` that raised it, so that subscription needs another in any case. The cost is that after a restore
to before the choice, the other subscriptions wait for that `resync` too.

## Where the epoch is

- **On the chosen primary**, as the comment of `pgfanout.relays`. Standbys inherit it. A new table or column would stop built-in subscriptions to `FOR ALL TABLES`.
- **In each relay's metadata**, learned from hosts and peers. A relay does not learn it from a subscriber, whose credential must not stop other subscriptions.
- **On the subscriber.** A relay that reaches neither the chosen primary nor a peer refuses that subscriber temporarily, instead of declaring its slot lost.

`resync` sends the subscriber's timeline and epoch, so that a relay which has missed the successor still raises the epoch. It omits relays whose primary
that of a streaming relay has replaced.

## Tests

`failover/abandoned_successor_outranks_chosen_primary.sh` has the relay that missed the successor, an isolated relay, a later failover that repeats the
abandoned timeline, and a reversal of the choice. Without the subscriber's timeline in `resync`, all four fail. Without the selection of relays, `isolated`
copies the abandoned rows. My first version of `isolated` passed without the subscriber's epoch, because an applier tries the other relay before it accepts a
loss; it now also stops that relay, and fails without the epoch.

## Independent test

A model that had not written the epoch ran three subscriptions, two relays and the publisher's minimal role, with transactions prepared before and after the failover.
It abandoned the successor while one relay was down, and then started both again. The subscription without an abandoned commit continued without a copy, and kept its prepared transaction.
A restart, a failover that repeated the abandoned timeline while the abandoned server ran, and a later `resync` neither stopped a subscription nor raised the epoch. It found no fault.

In that run the only running relay rebuilt its data after the choice, and waited for its peer. After a disk snapshot of the newly promoted standby was restored, every subscription was lost,
because that server lacked the WAL of the relays' checkpoints. Both stops are explicit, and release 0.4.0 also waited for the peer.
