# A subscriber's primary is refused once a rebuilt standby is listed again

**Found by** an independent test of the core, by a model.

**Symptom.** A subscriber with two hosts has failed over to the second. Its primary later returns to the first host on a lower timeline, because the second is lost, or by a dump and restore. The runbook's remedy, removing the second host from `dsn`, works. When that host has been rebuilt as a standby and is listed again, the applier and `resync` refuse the first as a former primary, and call the running standby an unreachable primary. Release 0.3.0 does the same.

**Cause.** With one host in `dsn`, `checkConnection` sends no `PrimaryRequest`, so the relays keep the second host and its timeline. `IsSupersededBy` uses that record again as soon as its address is listed, even if that host answers as a standby of the first.

**Fix.** Before it refuses a host on an earlier timeline, `checkConnection` connects to the recorded one. The record is replaced only if that host is in recovery, has the system identifier and the timeline of the connected primary, runs a WAL receiver, and has received the primary's current WAL and nothing beyond it. Any error keeps the refusal, so the standby must be running at the first start that lists it.

**Rejected.** A `PrimaryRequest` from an applier with one host would also replace the record if that host is a proxy for the true primary, after which a former primary could be accepted. Recovery alone is no proof either: a demoted host still has the later timeline, and a host that replays an archive may reach it.

**Test.** `testbed/bugs/failover/rebuilt_subscriber_is_taken_for_former_primary.sh`, also with `VARIANT=dump`. `VARIANT=demoted` checks that a former primary is still refused.
