# TRUNCATE emptied a partition that the subscriber had loaded before the upgrade

**Found by** an independent test of copies, by a model (`partial/upgrade_lets_truncate_empty_loaded_partition`).

**Symptom.** A partition that was created and then loaded under 0.3.0 lost its rows at the publisher's `TRUNCATE`, without a stop.

**Cause.** The upgrade [classifies](local-partition-emptied.md) a leaf by the XIDs of its rows, which are the same if the stream has filled it.

**Fix.** Before its first entry, the applier asks the relay for the publisher's partitions at its position. If the subscriber has one of those, then any other leaf with a row outside their
explicit bounds is not accepted. Copies already had this rule, and share its code. The classification by XIDs now waits for that step.

**Rejected.** Deciding by the name alone, which would stop at a partition that the subscriber has merely named otherwise.

**Test.** `TestUpgradeProtectsLoadedPartition`.

**Cost.** One request in the protocol. A leaf that has received the rows of the publisher's default partition under another name needs the printed SQL once.

**Open.** Bounds prove nothing if the subscriber has its own partitioning (`partial/upgrade_lets_truncate_empty_own_partitioning`). Refusing all of its leaves would stop every such subscriber after
the upgrade, and a comparison with the publisher is impossible once the `TRUNCATE` is in the backlog.

**Failed attempt.** That refusal was built, and passed the script. Without the archive, the same `TRUNCATE` then stopped at a partition that only the first copy had filled, so it was not kept.
The remaining way is to ask the publisher for a key of each leaf at the upgrade, for which the protocol has no request.
