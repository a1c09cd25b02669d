# An applier of a former database satisfied wait

**Found by** an independent test of the commands, by a model (`operator/wait_accepts_applier_of_former_database`, `tools/second_publisher_takes_position_of_same_name`).

**Symptom.** Two appliers with different databases streamed from one slot. Conversely, the applier of another publisher fenced one that only had the same name.

**Cause.** Appliers excluded each other by a name in one database.

**Fix.** Each applier sends its epoch to all relays every second, and exits with 4 once one with a higher epoch has run since its own start. An applier fences a running one only if its own slot has the stored generation. If the other publisher's applier is stopped, the second still reports `lost`.

**Test.** `TestHigherEpochCountsOnlyIfItsApplierHasRunSince`, and the two scripts.

**Cost.** One request to each relay every second.

The first version reported an epoch at once, so an outdated applier that every relay refused superseded the healthy one (`failover/outdated_applier_loses_healthy_slot`). It is now reported after the first admitted stream.

**A race remained.** The first script failed once on a busy machine: the first applier continues until the second has an admitted stream and both have sent their epochs.
`VARIANT=unclaimed` and `VARIANT=unadmitted` hold the second applier before those steps, and showed the wrong answer; `VARIANT=immediate` has the original steps.

A report now has its applier's epoch. Before a wait succeeds, also in `verify` and `promote`, it reads the database of the file's `dsn`, which must have that epoch and the position.
Among relays, the report of the later admitted applier counts (`TestLaterApplierHidesReportOfFormerOne`).

**Rejected.** Requiring the connection, or the position of any database that answers. The manual lets `wait` run without access to the subscriber, and one file describes all machines,
whose local `dsn` can name an unrelated database or an unused copy (`operator/wait_needs_no_access_to_subscriber`). Where the command finds no position, it still answers for the applier that the relays have admitted.

**Cost.** One connection to each subscriber for a wait, and 3 s for every eight subscribers whose hosts do not answer the command.
