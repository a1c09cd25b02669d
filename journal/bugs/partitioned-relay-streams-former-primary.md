# `status` shows `streaming` from a former primary that another relay knows to be replaced

**Found by** an independent test of the core, by a model.

**Symptom.** A partition separates the primary and the applier's relay from an asynchronous standby and the other relay. The standby is promoted, and the former primary still runs. `status` reaches both relays, lists them on timelines 1 and 2, shows `streaming` and exits 0. The subscriber gets no commit of the new primary, and applies later ones of the former. `wait` fails. Release 0.3.0 does the same.

**Cause.** `newSubscription` and `GetHealth` do not compare the timeline of the slot's relay with those of the other relays, as `hasHistory` does for `wait`. The applier [did not compare the relays](applier-stays-on-relay-without-peers.md) while its stream is open.

**Fix.** `status` applies the test of `wait`, and shows `disconnected` with the code `relay_stalled` and both timelines. The applier now also leaves that relay.

**Test.** `testbed/bugs/failover/partitioned_relay_streams_former_primary.sh` and `TestSubscriptionOfAFormerPrimaryIsDisconnected`.

**Cost.** None.
