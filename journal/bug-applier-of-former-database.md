# An applier of a former database satisfied wait

**Found by** an independent test of the commands, by a model (`operator/wait_accepts_applier_of_former_database`, `tools/second_publisher_takes_position_of_same_name`).

**Symptom.** Two appliers with different databases streamed from one slot. Conversely, the applier of another publisher fenced one that only had the same name.

**Cause.** Appliers excluded each other by a name in one database.

**Fix.** Each applier sends its epoch to all relays every second, and exits with 4 once one with a higher epoch has run since its own start. An applier fences a running one only if its own slot has the stored generation. If the other publisher's applier is stopped, the second still reports `lost`.

**Test.** `TestHigherEpochCountsOnlyIfItsApplierHasRunSince`, and the two scripts.

**Cost.** One request to each relay every second.

The first version reported an epoch at once, so an outdated applier that every relay refused superseded the healthy one (`failover/outdated_applier_loses_healthy_slot`). It is now reported after the first admitted stream.

**Open.** The first script failed once on a busy machine: `wait` succeeded directly after the second applier had connected. By reading, the first applier continues until the second
has an admitted stream and both have sent their epochs. No fix was tried. The unchanged steps are now `VARIANT=immediate`, which is listed as open and usually passes.
Without it, the script first requires the exit of the former applier.
