# An applier stays on a relay that reaches neither the publisher nor its peer

**Found by** an independent test of the core, by a model.

**Symptom.** The applier's relay loses its links to the publisher and to the other relay, as when the link between two sites fails. The applier reaches both relays, and the other one is current. The applier stays on the stalled relay, also after a restart, and `status` shows `disconnected`. The other relay marks the slot as lost at `max_slot_lag`. Release 0.3.0 does the same.

**Cause.** Only the stalled relay can end such a stream, and `checkPreferredRelay` needs a peer's status for that. The applier calls `isNextRelayAhead` only when its stream is silent, but the relay still sends keepalives. That function also examines only the next relay.

**Fix.** While a stream is open, `relayWatcher` reads the status of all relays every 2 s. It closes the stream after three consecutive comparisons in which another relay is streaming, can serve the slot, and has either a later timeline, or more WAL than a stalled relay of the stream. The applier then tries the relays in order, as after any failure. Two streaming relays on one timeline never cause a switch, whatever their positions. A pending copy suspends the comparison.

**Cost.** With several relays, one status request from each applier to each relay every 2 s.

**Test.** `testbed/bugs/relay/applier_stays_on_relay_without_peers.sh`, `testbed/bugs/failover/partitioned_relay_streams_former_primary.sh` and `TestRelayLeadsOnlyStalledRelayOrEarlierTimeline`.
