# Upgrading without restarting all appliers at once

## Problem

A relay refuses the appliers of another release, so an upgrade stopped every depot until all machines had the new binary.
An earlier experiment with 0.3.0 and 0.4.0 showed that one relay for each release already streams correctly, because relays share only `pgfanout.slots`.
But `status` called the other release's relay unreachable and its subscriptions disconnected, `wait` for all timed out, and an empty relay could not copy its peer.
`testbed/upgradetest/rolling_test.go` repeats this with 0.4.0.

## Options

| Option | Result |
|---|---|
| Translate the stream for the previous protocol | Not built. The old applier would lack the information for which the protocol was raised, and each fix would need a second implementation. |
| Serve the true status under the previous release's path too | It is unsafe. A 0.4.0 relay starts a new change log, and loses every slot, as soon as all peers report `needs_rebuild`. It also refuses its own appliers while it is behind a peer. |
| Serve that path only to commands | A loopback connection without TLS has no role. |
| **An unversioned, additive `/status`, and a reduced status under the previous path** | Chosen. |

The reduced status has another bootstrap ID and never needs a rebuild. The commands of 0.4.0 read neither field, and its relays then treat the peer as one whose log they cannot judge:
they neither copy it, nor leave a range to it, nor bootstrap. With the true values, `TestPreviousRelayLosesNoSlotBesideUpgradedPeer` and `TestRelayBehindOtherReleaseKeepsItsAppliers` fail.

The new relay counts the old relay's log for retention, because that log is migrated when its relay is upgraded. It copies that log for the same reason. It never sends its appliers there.

Only `status`, `wait`, `check` and the peers read the common status. Every other command sends a further request to the relay that it selects, so it sees only the relays of its own release.

An applier without a relay of its release cannot report. A relay therefore notes the subscription and the protocol of each refused report, and `status` gives that cause.

## The publisher's schema

Both releases write `pgfanout.slots`. A migration of the publisher's schema runs when the first relay is upgraded, so the previous relay must keep running through it, and must start after it.
`TestTwoReleasesStreamTogether` checks both, and so covers every migration that a release adds.

## Independent test

A model that had not written the code ran 0.4.0 beside this release, with TLS and freight load with prepared transactions. It paused the old relay, killed the new one, paused the old applier and caused a conflict on both subscribers.
In each state, `wait` of both releases succeeded only when a marker row was there, and `status` of both agreed. A campaign of 14 faults with `--upgrade-from` and `--standby` had no violation.

It found that this release's `resync` succeeded for a running 0.4.0 applier, and migrated the subscriber. That depot then stayed `disconnected`, without the cause, until its upgrade. Only the manual warned of it, and `status` recommended `skip` and `repair`
for the depot's conflict. These commands now refuse while the applier reports to a relay of another release. They do not refuse for an applier that has ended, because `promote` must work after the loss of its machine.
