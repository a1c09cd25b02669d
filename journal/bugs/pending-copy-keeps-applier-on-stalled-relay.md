# A pending copy keeps an applier on a relay that reaches neither the publisher nor its peer

**Found by** an independent test of regressions, by a model.

**Symptom.** A table that was added to the publication is being copied beside the stream when the applier's relay loses its links to the publisher and to the other relay. The copy fails, and the applier retries on the stalled relay, also after a restart, although it reaches the other one. No table receives changes, and `status` shows `disconnected` until the other relay marks the slot as lost. The copy of a `resync` does move to the other relay. Release 0.3.0 does the same.

**Cause.** `findLeadingRelay` compares no relays while a copy is pending, even if that copy has failed. The error of `stageTables` ends the session without setting `hasRelayFailed`, and the stalled relay opens the stream of each new session.

**Fix.** If a session ends because its relay is unavailable, the applier compares the relays once, and moves on if another leads.

**Cost.** One status request to each relay after such a session.

**Test.** `testbed/bugs/relay/pending_copy_keeps_applier_on_stalled_relay.sh`.
