# A returning relay follows the successor that a `resync` has abandoned

**Found by** an independent test of regressions, by a model.

**Symptom.** The machine of a promoted publisher and one relay fails, and the operator runs `resync` on the former primary. When that machine boots again, its relay streams from the abandoned successor, while the other relay keeps the chosen primary. The applier moves to the returned relay, which refuses its generation, and exits with code 3. The `resync` that `status` advises then replaces the subscriber's rows with those of the abandoned successor, and `status` and `wait` exit with 0. Release 0.3.0 also stops, and also copies those rows. The runbook offers the first `resync` only for a successor that is permanently gone, but does not say to remove it from `dsn`.

**Cause.** `pollPeers` takes over a peer's `AcceptedIncarnation` only if `FindFormerPrimary` has a result, and it has none while the successor answers.

**Fix.** See [the publisher's epoch](../decisions/publisher-epoch.md).

**Test.** `testbed/bugs/failover/returning_relay_follows_abandoned_successor.sh`.
