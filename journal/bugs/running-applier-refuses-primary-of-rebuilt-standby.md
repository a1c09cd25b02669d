# A running applier refuses a subscriber's primary whose successor is now its standby

**Found by** an independent test of regressions, by a model.

**Symptom.** A subscriber has failed over to host 2, which is then lost and built again as a standby of host 1. An applier that has run throughout refuses host 1, and calls the running standby an unreachable primary, as in release 0.3.0. `resync`, which that release refuses, now accepts host 1 and replaces the slot. The applier still does not copy, and `status` says that it "has not reported to any relay".

**Cause.** `checkConnection` neither asks the relays nor calls `isStandbyOf` if `subscriberTimeline.latest` supersedes the host. After the `resync`, `getSlotStatus` ignores the applier's reports, because they have the earlier generation.

**Fix.** `checkConnection` calls `isStandbyOf` for its own record too.

**Cost.** A running applier's refusal of a former primary can take up to 3 s longer.

**Test.** `testbed/bugs/failover/running_applier_refuses_primary_of_rebuilt_standby.sh`.
